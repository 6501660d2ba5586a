/**
 * Decoders and encoders of COPY data and of messages.
 *
 * <p>{@link CopyDecoder} and {@link CopyEncoder} handle COPY. {@link RecordDecoder} decodes
 * messages, and {@link DebeziumChangeDecoder} change events.
 */
package io.termflow.formats;

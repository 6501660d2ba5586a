/**
 * The binary encodings for the network and the disk, and their versions.
 *
 * <p>{@link RecordCodec} encodes messages, plans and stored records, and {@link BatchCodec} encodes
 * rows. {@link DiskFormat} lists every stored format.
 */
package io.termflow.core.codec;

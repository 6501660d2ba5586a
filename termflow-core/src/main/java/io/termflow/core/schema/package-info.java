/**
 * The annotations with which stored records and messages change between releases.
 *
 * <p>{@link Added} marks an appended component, {@link Since} its feature version, and {@link
 * StoredName} the permanent name of a subtype.
 */
package io.termflow.core.schema;

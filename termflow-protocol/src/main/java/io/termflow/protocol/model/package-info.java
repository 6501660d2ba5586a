/**
 * The values that messages and stored records share.
 *
 * <p>Start with {@link Relation}, a table or view of the catalog, and {@link CommittedEpoch}.
 */
package io.termflow.protocol.model;

/**
 * Stages the definitions of a transaction, and publishes them in one change of the catalog.
 *
 * <p>{@link io.termflow.frontend.definition.StagedDefinitions} applies each catalog change to a
 * private copy of the catalog, to which the later statements are bound. New relations have
 * provisional ids there. Those that need rows or state before the commit are created under reserved
 * names ({@code HiddenRelations}, {@link io.termflow.frontend.definition.ViewBuilder}). {@link
 * io.termflow.frontend.definition.Publication} then sends the difference between the two catalogs
 * to the coordinator.
 *
 * <p>A new kind of definition needs no code here if it changes a relation through {@code
 * RelationCatalog.applyChange}. One that changes anything else is listed in {@code
 * StagedChange.isAction}.
 */
package io.termflow.frontend.definition;

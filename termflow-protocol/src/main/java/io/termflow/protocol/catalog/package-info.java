/**
 * The catalog, with the rules for changing it.
 *
 * <p>{@link RelationCatalog} has the tables, views, roles and schemas. Coordinators replicate it,
 * and a frontend stages definitions in a copy.
 */
package io.termflow.protocol.catalog;

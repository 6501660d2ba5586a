/**
 * The statements that change roles, schemas, owners and privileges, with PostgreSQL 15's rules.
 *
 * <p>{@link AccessEdit} turns one statement into catalog changes. It sends nothing itself.
 */
package io.termflow.frontend.access;

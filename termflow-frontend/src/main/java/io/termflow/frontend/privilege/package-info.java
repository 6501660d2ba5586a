/**
 * PostgreSQL's rules for access control lists.
 *
 * <p>{@link Authority} evaluates them for one role, and {@link AclEditor} changes one.
 */
package io.termflow.frontend.privilege;

/**
 * Authentication and authorization of SQL clients.
 *
 * <p>{@link AccessControl} decides who may connect, {@link ScramExchange} checks a password, and
 * {@link Privileges} lists what each statement needs. {@link AuditLog} records logins and
 * definitions.
 */
package io.termflow.frontend.security;

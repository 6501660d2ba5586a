/**
 * Creates the credentials of a cluster.
 *
 * <p>{@link CredentialsGenerator} writes their directory.
 */
package io.termflow.cli.credentials;

/**
 * The commands {@code backup} and {@code restore}, which are SQL clients of a frontend.
 *
 * <p>{@link BackupCommand} and {@link RestoreCommand} move the data between the frontend and a
 * {@link BackupDirectory}.
 */
package io.termflow.cli.backup;

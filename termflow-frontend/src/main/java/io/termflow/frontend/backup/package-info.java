/**
 * The procedures that stream a backup out of the cluster and into it.
 *
 * <p>{@link BackupExecutor} writes a sequence of {@link BackupRecord} values, which {@link
 * RestoreExecutor} loads.
 */
package io.termflow.frontend.backup;

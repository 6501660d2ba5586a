/**
 * What a log server does only while it leads its group.
 *
 * <p>Start with {@link LogLeader}. {@link StatementWriter} turns statements into commands, and
 * {@link BlockReplicator} stores blocks outside Raft.
 */
package io.termflow.log.leader;

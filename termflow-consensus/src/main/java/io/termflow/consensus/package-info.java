/**
 * The consensus groups of the coordinators and log servers, on Apache Ratis.
 *
 * <p>{@link RatisConsensus} creates the groups, and {@link RatisGroup} is one member. {@link
 * VoteGuard} restricts a member's part in Raft beyond what Ratis checks.
 */
package io.termflow.consensus;

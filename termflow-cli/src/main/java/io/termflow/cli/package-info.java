/**
 * The commands of {@code bin/termflow}.
 *
 * <p>{@link TermflowCommand} is the entry point. {@link NodeCommand} starts one node, and {@link
 * ClusterCommand} a cluster on this machine.
 */
package io.termflow.cli;

/**
 * Starts the JVM of a node.
 *
 * <p>{@link NodeJvm} builds its command line, and {@link NodeMain} is its main class.
 */
package io.termflow.cli.node;

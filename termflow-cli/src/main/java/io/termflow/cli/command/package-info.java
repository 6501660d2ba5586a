/**
 * What all commands share.
 *
 * <p>{@link Commands} runs one, and reports a {@link CommandException} as one line on standard
 * error.
 */
package io.termflow.cli.command;

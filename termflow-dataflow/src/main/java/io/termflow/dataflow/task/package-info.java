/**
 * Runs the operators of one task in short steps on one thread.
 *
 * <p>{@link TaskProgram} is the interface, and {@link OperatorProgram} implements it with the
 * operators that {@link ProgramBuilder} creates from a plan.
 */
package io.termflow.dataflow.task;

/**
 * The timeouts and intervals that system properties can set.
 *
 * <p>{@link CoordinatorTiming} and {@link WorkerTiming} list them, and {@link TimingValidator}
 * checks their values.
 */
package io.termflow.protocol.timing;

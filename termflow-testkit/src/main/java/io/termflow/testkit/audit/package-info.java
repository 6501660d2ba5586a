/**
 * Records what clients see while nodes fail, and checks it against the product's promises.
 *
 * <p>{@link AuditCommand} runs the {@link Workload}, and then checks such as {@link ResultCheck}
 * and {@link AvailabilityCheck}.
 */
package io.termflow.testkit.audit;

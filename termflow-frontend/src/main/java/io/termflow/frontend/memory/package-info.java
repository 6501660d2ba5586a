/**
 * The memory of a frontend's statements and sessions.
 *
 * <p>They reserve it from the {@link MemoryPool}.
 */
package io.termflow.frontend.memory;

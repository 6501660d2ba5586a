/**
 * Recognizes the catalog queries of drivers and tools that need features which Termflow lacks.
 *
 * <p>{@link ClientQueries} has the rules, and {@link PythonClientQueries} those for Python's
 * drivers.
 */
package io.termflow.frontend.compatibility;

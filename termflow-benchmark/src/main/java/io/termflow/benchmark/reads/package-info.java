/** The benchmark of indexed reads of a large, changing view. */
@NullMarked
package io.termflow.benchmark.reads;

import org.jspecify.annotations.NullMarked;

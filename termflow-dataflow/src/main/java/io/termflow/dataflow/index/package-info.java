/**
 * The parts of an ordered index that do not depend on a result's versions: the encoding of keys,
 * the tree that stores them, and the key ranges that a scan needs.
 */
@NullMarked
package io.termflow.dataflow.index;

import org.jspecify.annotations.NullMarked;

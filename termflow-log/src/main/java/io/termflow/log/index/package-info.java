/**
 * The index that every replica keeps of each table with a primary key: its current rows, by key.
 *
 * <p>A {@link io.termflow.log.index.TableIndex} has two B+ trees of packed rows, for the table's
 * rows and for its state rows. It follows the committed log, except on the leader, where statements
 * change it before they commit. Everything here is derived from the log, and is built again if a
 * file fails its checks.
 */
@NullMarked
package io.termflow.log.index;

import org.jspecify.annotations.NullMarked;

/**
 * Runs the tasks that the coordinator assigns to this frontend. A task records a view's changes in
 * a change log, and for a sink also delivers that log through a connector, on another thread, so
 * that a dead target does not keep the view's epochs on the workers.
 */
package io.termflow.frontend.sink;

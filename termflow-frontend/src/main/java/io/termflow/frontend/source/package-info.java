/** Runs the tasks of the sources that the coordinator assigns to this frontend. */
package io.termflow.frontend.source;

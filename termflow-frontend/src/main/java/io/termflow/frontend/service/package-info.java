/**
 * What all sessions of a frontend share.
 *
 * <p>{@link Services} holds it. {@link DefectiveViews} finds the views whose stored plan has a
 * defect.
 */
package io.termflow.frontend.service;

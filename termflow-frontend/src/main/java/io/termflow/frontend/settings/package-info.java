/**
 * The run-time parameters of a session.
 *
 * <p>{@link Settings} has their values, and {@link SettingDefinitions} their defaults and accepted
 * values.
 */
package io.termflow.frontend.settings;

package io.termflow.coordinator.state;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;
import org.slf4j.helpers.SubstituteLogger;

/**
 * Creates the loggers of the leader's code, which also runs as a warm-up whose events are not real.
 */
public final class LeaderLoggers {
  private static final ScopedValue<Boolean> IS_MUTED = ScopedValue.newInstance();

  private LeaderLoggers() {}

  public static Logger getLogger(Class<?> owner) {
    Logger logger = LoggerFactory.getLogger(owner);
    return new SubstituteLogger(logger.getName(), null, true) {
      @Override
      public Logger delegate() {
        return IS_MUTED.isBound() ? NOPLogger.NOP_LOGGER : logger;
      }
    };
  }

  public static void runMuted(Runnable action) {
    ScopedValue.where(IS_MUTED, true).run(action);
  }
}

package io.termflow.core.budget;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a long computation notice that its statement was canceled. The planner and the functions are
 * far below the statement, so the check is bound to the thread. Outside a scope, nothing is
 * checked.
 */
public final class CancellationScope {
  /**
   * Is not a {@link TermflowException}, which the computation would treat as the error of a row or
   * a constant.
   */
  private static final class CanceledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CanceledException(TermflowException cause) {
      super(null, cause, false, false);
    }
  }

  private static final ScopedValue<CancellationScope> CURRENT = ScopedValue.newInstance();

  private final Runnable check;

  private CancellationScope(Runnable check) {
    this.check = check;
  }

  /**
   * Runs {@code computation}, which must have no effect that outlasts it. It ends with the error
   * that {@code check} throws.
   */
  public static <T extends @Nullable Object> T runComputation(
      Runnable check, Supplier<T> computation) {
    try {
      return ScopedValue.where(CURRENT, new CancellationScope(check)).call(computation::get);
    } catch (CanceledException canceled) {
      throw (TermflowException) requireNonNull(canceled.getCause());
    }
  }

  /** Returns the thread's scope, for a loop that would otherwise look it up in each iteration. */
  public static @Nullable CancellationScope findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  public static void checkCurrent() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkCanceled();
    }
  }

  public void checkCanceled() {
    try {
      check.run();
    } catch (TermflowException failure) {
      throw new CanceledException(failure);
    }
  }
}

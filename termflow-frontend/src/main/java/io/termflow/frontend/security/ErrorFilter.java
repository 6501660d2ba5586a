package io.termflow.frontend.security;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.Catalog;
import io.termflow.sql.binder.ViewDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Hides what the error of a materialized view quotes from rows that a role may not read. Its
 * message can quote a value, and its failing row has columns of the relations behind a plain view.
 *
 * @param storedNames creates the catalog with which the text of a stored view is bound
 */
public record ErrorFilter(
    Authority authority, CatalogVersion catalog, Function<CatalogVersion, Catalog> storedNames) {
  private static final String DUPLICATE_KEY_PREFIX = "_pkey\": key ";
  private static final Pattern SUSPENSION =
      Pattern.compile("(?s)(.*? is suspended at epoch \\d+: )(.*)");

  /** Apart from data errors, those with which a function can reject its argument. */
  private static final Set<SqlState> VALUE_ERROR_STATES =
      Set.of(
          SqlState.FEATURE_NOT_SUPPORTED, SqlState.PROGRAM_LIMIT_EXCEEDED, SqlState.INTERNAL_ERROR);

  private static final String HIDDEN_ERROR =
      "the error is hidden, because it can quote rows that this role may not read";

  /** Returns {@code failure} without the values of a duplicate key, which can be a stored row's. */
  public static TermflowException removeKey(TermflowException failure) {
    int keyIndex = failure.getMessage().indexOf(DUPLICATE_KEY_PREFIX);
    return keyIndex < 0
        ? failure
        : new TermflowException(
            failure.getSqlState(), failure.getMessage().substring(0, keyIndex) + "_pkey\"");
  }

  /** Filters the coordinator's refusal to serve the changes of the suspended {@code view}. */
  public TermflowException filterRefusal(Relation.View view, TermflowException failure) {
    Matcher refusal = SUSPENSION.matcher(failure.getMessage());
    return refusal.matches()
        ? new TermflowException(
            failure.getSqlState(),
            refusal.group(1)
                + filterError(
                    Privileges.findInput(catalog, view.id()),
                    ViewState.SUSPENDED,
                    refusal.group(2)))
        : failure;
  }

  public ViewEpoch filterEpoch(ViewEpoch epoch) {
    return epoch.withLastError(
        filterError(
            Privileges.findInput(catalog, epoch.viewId()), epoch.state(), epoch.lastError()));
  }

  /** Unless {@code state} is suspended, {@code error} can be that of any preceding relation. */
  public @Nullable String filterError(
      @Nullable Relation view, ViewState state, @Nullable String error) {
    if (error == null || authority.readsAllData()) {
      return error;
    }
    if (view == null) {
      return HIDDEN_ERROR;
    }
    if (state != ViewState.SUSPENDED || error.contains(ViewEpoch.INPUT_PREFIX)) {
      return catalog.listUpstream(view).stream().allMatch(authority::canRead) && canReadRows(view)
          ? error
          : HIDDEN_ERROR;
    }
    if (canReadRows(view)) {
      return error;
    }
    return canReadMessages(view) ? error.split(ViewEpoch.ROW_PREFIX, 2)[0] : HIDDEN_ERROR;
  }

  /** Returns whether the role may see the failing rows of {@code view} itself. */
  public boolean canReadRows(Relation view) {
    return authority.readsAllData()
        || (Privileges.canSelectInputs(authority, catalog, view)
            && catalog.listDependencies(view).stream().allMatch(this::isAuthorized));
  }

  /** Returns whether the role may see the messages of those rows. */
  public boolean canReadMessages(Relation view) {
    return canReadRows(view)
        || (view.getAccess().hasBarriers()
            && authority.isOwner(view.getAccess().acl())
            && isAuthorized(view)
            && !hasFallibleBarrier(view));
  }

  private boolean hasFallibleBarrier(Relation view) {
    try {
      return hidesRows(ViewDefinition.listFallibleViews(view, storedNames.apply(catalog)));
    } catch (TermflowException unbound) {
      return true;
    }
  }

  /** Returns whether one of {@code views} has an input that the role may not read. */
  public boolean hidesRows(List<Relation.PlainView> views) {
    return !views.stream().allMatch(view -> Privileges.canSelectInputs(authority, catalog, view));
  }

  /** Runs {@code query}, and removes the message of an error that a row's values can cause. */
  public static <T extends @Nullable Object> T hideValues(Supplier<T> query) {
    try {
      return query.get();
    } catch (TermflowException failure) {
      SqlState state = failure.getSqlState();
      // A subclass tells its catcher how to continue, and does not come from an expression.
      throw state.isDataError()
              || (VALUE_ERROR_STATES.contains(state)
                  && failure.getClass() == TermflowException.class)
          ? new TermflowException(state, HIDDEN_ERROR)
          : failure;
    }
  }

  private boolean isAuthorized(Relation relation) {
    try {
      Privileges.checkInputs(catalog, relation);
      return true;
    } catch (TermflowException denial) {
      return false;
    }
  }
}

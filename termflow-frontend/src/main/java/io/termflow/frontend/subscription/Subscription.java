package io.termflow.frontend.subscription;

import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.PartMemory;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.changefeed.EpochCache;
import io.termflow.frontend.changefeed.EpochChanges;
import io.termflow.frontend.changefeed.EpochRenewal;
import io.termflow.frontend.changefeed.SelectionEvaluator;
import io.termflow.frontend.changelog.RetainedChanges;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.read.TaskSelector;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.RowSelection;
import io.termflow.sql.physical.ScanPlanner;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the committed changes of a part of a view to one client. It asks for an epoch only after it
 * has sent the previous one, so a slow client holds nothing on a worker.
 */
public final class Subscription {
  /** Rows are encoded and sent in pieces of about this size. */
  private static final int PIECE_BYTES = 16 << 10;

  private static final int INITIAL_PIECE_BYTES = 512;

  /** The session of a subscription, and the memory of its statement. */
  public record Client(
      Settings settings,
      SessionActivity activity,
      Cancellation cancellation,
      MemoryPool.Reservation memory) {}

  private final Services services;
  private final ClusterGateway cluster;
  private final Client client;
  private final Cancellation cancellation;
  private final CatalogVersion boundCatalog;
  private final BoundStatement.Subscribe subscribe;
  private final Relation.View view;
  private final ZoneId zone;
  private final RowSelection selection;
  private final SelectionEvaluator evaluator;
  private final ChangeStream stream;

  private boolean hasBegunStream;
  private boolean hasFinishedEpoch;
  private long checkedCatalogVersion = Long.MIN_VALUE;

  /** Null unless a step from the view's history is being sent. */
  private @Nullable EpochRenewal renewal;

  /** {@code subscribe} is bound to {@code catalog} and authorized, and has no parameters. */
  public Subscription(
      Services services,
      Client client,
      CatalogVersion catalog,
      BoundStatement.Subscribe subscribe,
      ChangeStream stream) {
    this.services = services;
    this.client = client;
    this.subscribe = subscribe;
    this.stream = stream;
    cluster = services.cluster();
    cancellation = client.cancellation();
    boundCatalog = catalog;
    view = subscribe.view();
    zone = client.settings().getZone();
    selection =
        client
            .memory()
            .runStep(
                () ->
                    subscribe
                        .selection()
                        .rewriteExpressions(
                            expression -> Expressions.foldConstants(expression, zone)));
    evaluator =
        new SelectionEvaluator(
            selection, view.columns().size(), zone, cancellation, client.memory());
  }

  /** Runs until an error, such as a cancellation, and returns that as the client may see it. */
  public TermflowException streamChanges() {
    try (EpochCache.Subscriber subscriber =
        services
            .epochCache()
            .addSubscriber(
                view,
                List.of(selection, zone, stream.getFormatKey(), view.getEpochOffset()),
                client.activity()::terminateSession)) {
      long sentEpoch = getStartEpoch();
      if (findDefect() instanceof DefectiveViews.Defect defect) {
        throw ViewRepair.awaitRepair(services, boundCatalog, defect, cancellation);
      }
      while (true) {
        sentEpoch = sendNextEpochs(subscriber, sentEpoch);
        subscriber.releaseRows();
        stream.flush();
      }
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        return failure;
      }
      // The privileges can have changed since the subscription began.
      CatalogVersion catalog = services.catalogCache().getCurrent(cancellation);
      return new ErrorFilter(
              catalog.getAuthority(client.settings().getCurrentRoleName()),
              catalog,
              SessionCatalog::createForStoredViews)
          .filterRefusal(view, failure);
    }
  }

  private long getStartEpoch() {
    long epoch = Math.max(0, subscribe.fromEpoch() - view.getEpochOffset());
    if (subscribe.fromEpoch() > 0
        && (epoch == 0
            || subscribe.fromEpoch() / Predecessor.EPOCHS_PER_RANGE
                != view.getEpochOffset() / Predecessor.EPOCHS_PER_RANGE)) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "epoch "
              + subscribe.fromEpoch()
              + " does not belong to materialized view \""
              + view.name()
              + "\", which was replaced, restored or created since; subscribe without FROM EPOCH to receive a new snapshot");
    }
    return epoch;
  }

  /** Returns the last epoch that it has sent, or {@code sentEpoch}. */
  private long sendNextEpochs(EpochCache.Subscriber subscriber, long sentEpoch) {
    EpochSteps steps = null;
    EpochChanges changes = null;
    try {
      if (!hasBegunStream || sentEpoch == 0) {
        // A shared request could have been answered before this subscription began.
        steps =
            cluster.callCoordinator(
                new AwaitNextEpoch(view.id(), sentEpoch, subscribe.mergesEpochs()), cancellation);
      } else if (subscribe.mergesEpochs()) {
        steps = subscriber.awaitMergedStep(sentEpoch, cancellation);
      } else {
        changes = subscriber.awaitNextEpoch(sentEpoch, cancellation);
      }
      if (steps != null && sentEpoch > 0 && !steps.steps().isEmpty()) {
        changes = subscriber.awaitStep(steps, cancellation);
      } else if (steps != null) {
        services.catalogCache().getCurrent(cancellation);
      }
    } catch (TermflowException failure) {
      subscriber.releaseRows();
      return sendRetainedEpochs(subscriber, sentEpoch, describeMissingView(failure));
    }
    checkPrivileges();
    // A row that is skipped during the subscription can reveal a defect of a stored plan.
    if (hasBegunStream && findDefect() instanceof DefectiveViews.Defect defect) {
      throw new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, defect.message());
    }
    beginStream();
    if (changes != null) {
      return sendChanges(subscriber, changes);
    }
    if (steps != null && sentEpoch == 0 && !steps.steps().isEmpty()) {
      changes = subscriber.awaitSharedSnapshot(steps, cancellation);
      long epoch =
          changes == null
              ? readAndSendSnapshot(subscriber, steps)
              : sendChanges(subscriber, changes);
      subscriber.finishSnapshot();
      return epoch;
    }
    stream.sendHeartbeat();
    return sentEpoch;
  }

  private DefectiveViews.@Nullable Defect findDefect() {
    return ViewRepair.findCurrentDefect(services, boundCatalog, view, cancellation);
  }

  private TermflowException describeMissingView(TermflowException failure) {
    if (failure.getSqlState() != SqlState.UNDEFINED_TABLE) {
      return failure;
    }
    if (!hasBegunStream) {
      return new TermflowException(SqlState.STALE_CATALOG, failure.getMessage(), failure);
    }
    if (services.catalogCache().getCurrent(cancellation).hasViewOrSuccessor(view)) {
      return new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \""
              + view.name()
              + "\" was replaced, or has taken the name of another view; subscribe without FROM EPOCH to receive a new snapshot");
    }
    return failure;
  }

  /** A subscription has no end, so its privileges are checked again before each epoch is sent. */
  private void checkPrivileges() {
    CatalogVersion catalog = services.catalogCache().getCached();
    if (catalog.getVersion() != checkedCatalogVersion) {
      Privileges.checkViewRead(
          Privileges.getAuthority(client.settings(), catalog),
          catalog,
          Objects.requireNonNullElse(catalog.findViewOrSuccessor(view), view));
      checkedCatalogVersion = catalog.getVersion();
    }
  }

  private void beginStream() {
    if (!hasBegunStream) {
      hasBegunStream = true;
      stream.beginStream();
    }
  }

  /** As for a query, the workers apply only the cheap conditions, since other views share them. */
  private long readAndSendSnapshot(EpochCache.Subscriber subscriber, EpochSteps steps) {
    subscriber.releaseRows();
    EpochStep step = steps.steps().getFirst();
    renewal = new EpochRenewal(cluster, step);
    List<Expression> conjuncts =
        new ArrayList<>(
            selection.filter() == null
                ? List.of()
                : Expressions.splitConjuncts(selection.filter()));
    List<Expression> pushed = ScanPlanner.extractPushedConjuncts(view, conjuncts);
    List<Integer> columns =
        Stream.concat(conjuncts.stream(), selection.outputs().stream())
            .flatMap(expression -> Expressions.listColumns(expression).stream())
            .distinct()
            .toList();
    SelectionEvaluator remainder =
        new SelectionEvaluator(
            new RowSelection(
                    conjuncts.isEmpty() ? null : Expressions.joinConjuncts(conjuncts),
                    selection.outputs(),
                    selection.columnNames())
                .rewriteExpressions(
                    expression -> Expressions.remapColumns(expression, columns::indexOf)),
            columns.size(),
            zone,
            cancellation,
            client.memory());
    ScanSpec scan =
        new ScanSpec(
            columns,
            pushed.isEmpty() ? null : Expressions.joinConjuncts(pushed),
            List.of(),
            -1,
            zone.getId());
    List<Integer> taskIndexes =
        TaskSelector.selectTasks(
            view.plan().partitionKeys(), selection.filter(), step.to().checkpoints().size());
    ChangeReader reader =
        cluster.createChangeReader(
            step,
            steps.workers(),
            scan.withIndex(view.chooseIndex(scan).keys()),
            taskIndexes::contains,
            PartMemory.fromAccount(client.memory()));
    while (!reader.isFinished()) {
      renewal.renewIfDue(cancellation);
      for (Batch batch : cluster.readChanges(reader, cancellation)) {
        sendRows(subscriber, step.to().epoch(), remainder.selectRows(batch));
      }
      releaseMemory();
      subscriber.releaseRows();
    }
    return finishEpoch(step.to().epoch());
  }

  private long sendChanges(EpochCache.Subscriber subscriber, EpochChanges changes) {
    long epoch = changes.getStep().to().epoch();
    renewal = new EpochRenewal(cluster, changes.getStep());
    Object groupKey = hasFinishedEpoch ? subscriber.findGroupKey() : null;
    List<byte[]> pieces =
        groupKey == null
            ? null
            : changes.findEncoding(
                groupKey,
                sink -> encodeRows(epoch, evaluator.selectChanges(changes), sink),
                cancellation);
    if (groupKey != null) {
      releaseMemory();
    }
    if (pieces == null) {
      sendRows(subscriber, epoch, evaluator.selectChanges(changes));
    } else {
      pieces.forEach(piece -> sendPiece(piece, piece.length));
    }
    return finishEpoch(epoch);
  }

  /**
   * Sends the epochs that have left the view's history from its stored changes, and returns the
   * last one. Throws {@code failure} if it has another cause, or if those lack the next epoch too.
   */
  private long sendRetainedEpochs(
      EpochCache.Subscriber subscriber, long sentEpoch, TermflowException failure) {
    if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE || sentEpoch == 0) {
      throw failure;
    }
    ChangeLog log = services.catalogCache().getCurrent(cancellation).findRetainedChanges(view);
    if (log == null) {
      throw failure;
    }
    renewal = null;
    long lastEpoch =
        new RetainedChanges(cluster, log, cancellation)
            .sendEpochs(new EpochCursor(view.id(), sentEpoch), new RetainedEpochSender(subscriber));
    if (lastEpoch == sentEpoch) {
      throw failure;
    }
    return lastEpoch;
  }

  private final class RetainedEpochSender implements RetainedChanges.Receiver {
    private final EpochCache.Subscriber subscriber;

    /** The rows of the current epoch that can still cancel. */
    private final List<Batch> pendingRows = new ArrayList<>();

    private long checkedEpoch;

    RetainedEpochSender(EpochCache.Subscriber subscriber) {
      this.subscriber = subscriber;
    }

    @Override
    public void sendRows(long epoch, Batch rows) {
      if (epoch != checkedEpoch) {
        checkedEpoch = epoch;
        services.catalogCache().getCurrent(cancellation);
        checkPrivileges();
      }
      pendingRows.addAll(evaluator.selectRows(rows));
      if (!evaluator.requiresNetting()) {
        sendPendingRows(epoch);
      }
    }

    @Override
    public void finishEpoch(long epoch) {
      sendPendingRows(epoch);
      Subscription.this.finishEpoch(epoch);
    }

    private void sendPendingRows(long epoch) {
      beginStream();
      Subscription.this.sendRows(subscriber, epoch, evaluator.netChanges(pendingRows));
      pendingRows.clear();
      subscriber.releaseRows();
    }
  }

  private void sendRows(EpochCache.Subscriber subscriber, long epoch, List<Batch> rows) {
    if (!rows.isEmpty()) {
      subscriber.holdRows(client.memory());
      encodeRows(epoch, rows, piece -> sendPiece(piece.getBuffer(), piece.getLength()));
    }
  }

  private void encodeRows(long epoch, List<Batch> rows, Consumer<ByteWriter> sink) {
    ByteWriter piece = new ByteWriter(INITIAL_PIECE_BYTES);
    for (Batch batch : rows) {
      for (int start = 0; start < batch.rowCount(); start += Batch.TARGET_ROW_COUNT) {
        Batch slice =
            batch.slice(start, Math.min(batch.rowCount(), start + Batch.TARGET_ROW_COUNT));
        ChangeStream.RowWriter writer =
            stream.createRowWriter(view.getEpochOffset() + epoch, slice);
        for (int row = 0; row < slice.rowCount(); row++) {
          writer.writeRow(row, piece);
          if (piece.getLength() >= PIECE_BYTES) {
            cancellation.throwIfCanceled();
            sink.accept(piece);
            piece.truncate(0);
          }
        }
      }
    }
    if (piece.getLength() > 0) {
      sink.accept(piece);
    }
  }

  private void sendPiece(byte[] rows, int length) {
    cancellation.throwIfCanceled();
    if (renewal != null) {
      renewal.renewIfDue(cancellation);
    }
    stream.sendRows(rows, length);
  }

  /** Most epochs reserve nothing, and all subscribers would contend for the budget's lock. */
  private void releaseMemory() {
    if (client.memory().getReservedBytes() > 0) {
      client.memory().releaseAll();
    }
  }

  private long finishEpoch(long epoch) {
    cancellation.throwIfCanceled();
    releaseMemory();
    stream.finishEpoch(view.getEpochOffset() + epoch);
    hasFinishedEpoch = true;
    return epoch;
  }
}

package io.termflow.frontend.executor;

import io.termflow.core.TermflowException;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.StatementExecutor;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.SignalCalls;
import io.termflow.frontend.subscription.CopyChangeStream;
import io.termflow.frontend.subscription.Subscription;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetPartitionCount;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;

/** Passes a bound statement to its executor. */
public final class StatementDispatcher implements StatementExecutor {
  @Override
  public Result executeUtility(Session session, UtilityStatement statement) {
    return new UtilityExecutor(session).executeStatement(statement);
  }

  private static TermflowException streamChanges(
      Execution execution, BoundStatement.Subscribe subscribe) {
    Session session = execution.session;
    return new Subscription(
            session.services,
            new Subscription.Client(
                session.getSettings(), session.activity, execution.cancellation, execution.memory),
            execution.plan.catalog(),
            subscribe.withSelection(
                subscribe.selection().rewriteExpressions(execution::substituteValues)),
            new CopyChangeStream(session, subscribe.selection(), subscribe.options()))
        .streamChanges();
  }

  @Override
  public Result executeStatement(Execution execution) {
    return switch (execution.plan.binding().statement()) {
      case BoundStatement.Query _ -> {
        List<SignalCalls.SignalCall> calls = SignalCalls.findCalls(execution.statement);
        yield calls.isEmpty()
            ? new QueryExecutor(execution).executeSelect()
            : new SignalExecutor(execution).executeSelect(calls);
      }
      case BoundStatement.CopyTo copy -> new QueryExecutor(execution).executeCopyTo(copy.options());
      case BoundStatement.Subscribe subscribe -> throw streamChanges(execution, subscribe);
      case BoundStatement.Insert insert -> new WriteExecutor(execution).executeInsert(insert);
      case BoundStatement.Update update -> new WriteExecutor(execution).executeUpdate(update);
      case BoundStatement.Delete delete -> new WriteExecutor(execution).executeDelete(delete);
      case BoundStatement.CopyFrom copy -> new WriteExecutor(execution).executeCopyFrom(copy);
      case BoundStatement.CreateTable create -> new CatalogExecutor(execution).createTable(create);
      case BoundStatement.CreateTableAs create ->
          new CatalogExecutor(execution).createTableAs(create);
      case BoundStatement.Truncate(Relation.Table table) ->
          table.primaryKey().isEmpty()
              ? new CatalogExecutor(execution).truncateStream(table)
              : new WriteExecutor(execution).executeTruncate(table);
      case BoundStatement.CreateView create -> new CatalogExecutor(execution).createView(create);
      case BoundStatement.CreatePlainView create ->
          new CatalogExecutor(execution).createPlainView(create);
      case BoundStatement.DropRelations drop -> new CatalogExecutor(execution).dropRelations(drop);
      case BoundStatement.AlterSchema alter -> new CatalogExecutor(execution).alterSchema(alter);
      case BoundStatement.SetComment set ->
          new CatalogExecutor(execution)
              .applyChange(
                  "COMMENT",
                  new CatalogMessage.PublishTables(
                      List.of(), List.of(), List.of(), List.of(set.comment())));
      case BoundStatement.SetPartitionCount alter ->
          new CatalogExecutor(execution)
              .applyChange(
                  "ALTER TABLE", new SetPartitionCount(alter.table().id(), alter.partitionCount()));
      case BoundStatement.SetInputSettings alter ->
          new CatalogExecutor(execution).setInputSettings(alter);
      case BoundStatement.CreateSink create -> new SinkExecutor(execution).createSink(create);
      case BoundStatement.CreateSource create -> new SourceExecutor(execution).createSource(create);
      case BoundStatement.CreateSourceTable create ->
          new SourceExecutor(execution).createTable(create);
      case BoundStatement.ResumeSource resume -> new SourceExecutor(execution).resumeSource(resume);
      case BoundStatement.DropSource drop -> new SourceExecutor(execution).dropSource(drop);
      case BoundStatement.ResumeSink resume -> new SinkExecutor(execution).resumeSink(resume);
      case BoundStatement.DropSinks drop -> new SinkExecutor(execution).dropSinks(drop);
      case BoundStatement.RetainChanges alter -> new SinkExecutor(execution).retainChanges(alter);
      case BoundStatement.ResumeTable resume -> ConnectorExecutor.resumeTable(execution, resume);
      case BoundStatement.SetRetention alter ->
          new CatalogExecutor(execution)
              .applyChange(
                  "ALTER TABLE", new SetRetention(alter.table().id(), alter.retentionMillis()));
      case BoundStatement.SetParallelism alter ->
          new CatalogExecutor(execution).changeParallelism(alter.view().id(), alter.parallelism());
      case BoundStatement.SetErrorPolicy alter ->
          new CatalogExecutor(execution)
              .applyChange(
                  "ALTER MATERIALIZED VIEW",
                  new CatalogMessage.SetErrorPolicy(alter.view().id(), alter.skipsFailingRows()));
      case BoundStatement.ResetView reset ->
          new CatalogExecutor(execution)
              .applyChange("ALTER MATERIALIZED VIEW", new ResetView(reset.view().id()));
      case BoundStatement.CallProcedure call -> new CatalogExecutor(execution).callProcedure(call);
      case BoundStatement.Explain explain ->
          execution.cancellation.runComputation(
              () -> new CatalogExecutor(execution).explainQuery(explain));
      case BoundStatement.ExplainView explain ->
          explain.isAnalyzed()
              ? new CatalogExecutor(execution).analyzeView(explain.view())
              : new CatalogExecutor(execution).explainView(explain.view().plan());
      case BoundStatement.Utility utility ->
          new UtilityExecutor(execution.session).executeStatement(utility.statement());
      case BoundStatement.Skipped skipped -> {
        execution.session.client.sendNotice(skipped.notice());
        yield Result.fromTag(skipped.commandTag());
      }
    };
  }
}

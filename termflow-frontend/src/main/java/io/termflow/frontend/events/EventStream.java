package io.termflow.frontend.events;

import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.JsonRowWriter;
import io.termflow.frontend.subscription.ChangeStream;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.RowSelection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of a subscription over HTTP, with one event per epoch. A client discards an event
 * that lacks its end, so it never applies a part of an epoch.
 */
final class EventStream implements ChangeStream {
  private static final int RETRY_MILLIS = 1000;
  private static final byte[] EVENT_START = Utf8.encode("data: {\"changes\":[");

  private final HttpExchange exchange;
  private final WriteTimeouts.Watch watch;
  private @Nullable JsonRowWriter rowWriter;
  private boolean hasBegun;
  private boolean isInEvent;
  private boolean hasFinishedEpoch;

  EventStream(HttpExchange exchange, WriteTimeouts.Watch watch) {
    this.exchange = exchange;
    this.watch = watch;
  }

  /** Fails with 42701 if two columns would be the same member of a JSON object. */
  void setColumns(RowSelection selection) {
    List<Relation.ColumnDefinition> columns = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < selection.outputs().size(); index++) {
      String name = selection.columnNames().get(index);
      if (!names.add(name)) {
        throw new TermflowException(
            SqlState.DUPLICATE_COLUMN,
            "column \"" + name + "\" is selected more than once; rename it with AS");
      }
      columns.add(
          new Relation.ColumnDefinition(name, selection.outputs().get(index).type(), false, null));
    }
    rowWriter = new JsonRowWriter(columns, /* isKey= */ false);
  }

  @Override
  public Object getFormatKey() {
    return EventStream.class;
  }

  /**
   * The headers wait for the first output. An epoch on which the query fails would otherwise get
   * the status 200 after each reconnection, and a browser would retry it forever.
   */
  @Override
  public void beginStream() {}

  private void sendHeadersOnce() {
    if (hasBegun) {
      return;
    }
    hasBegun = true;
    exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
    // Tells nginx not to buffer the response.
    exchange.getResponseHeaders().set("X-Accel-Buffering", "no");
    runWrite(() -> exchange.sendResponseHeaders(200, 0));
    sendText("retry: " + RETRY_MILLIS + "\n");
  }

  /** Each change starts with a comma, which {@link #sendRows} omits for the first of an event. */
  @Override
  public RowWriter createRowWriter(long epoch, Batch rows) {
    JsonRowWriter writer = requireNonNull(rowWriter);
    return (row, output) -> {
      output.writeByte(',');
      int start = output.getLength();
      writer.writeChange(rows, row, output);
      replaceLineBreaks(output, start);
    };
  }

  /** A json value keeps its white space, in which a line break would end the event's field. */
  private static void replaceLineBreaks(ByteWriter output, int start) {
    byte[] text = output.getBuffer();
    for (int index = start; index < output.getLength(); index++) {
      if (text[index] == '\n' || text[index] == '\r') {
        text[index] = ' ';
      }
    }
  }

  @Override
  public void sendRows(byte[] rows, int length) {
    int start = isInEvent ? 0 : 1;
    beginEvent();
    runWrite(() -> exchange.getResponseBody().write(rows, start, length - start));
  }

  private void beginEvent() {
    if (!isInEvent) {
      sendHeadersOnce();
      isInEvent = true;
      runWrite(() -> exchange.getResponseBody().write(EVENT_START));
    }
  }

  @Override
  public void finishEpoch(long epoch) {
    beginEvent();
    sendText("]}\nid: " + epoch + "\n\n");
    isInEvent = false;
    hasFinishedEpoch = true;
  }

  @Override
  public void sendHeartbeat() {
    sendText(":\n");
  }

  @Override
  public void flush() {
    sendHeadersOnce();
    runWrite(() -> exchange.getResponseBody().flush());
  }

  /**
   * Sends {@code error} with the HTTP {@code status}, or as the last event. A browser reconnects
   * only after a stream, so an error that it should retry is always an event. Within an epoch, the
   * stream just ends, since a further event would complete that epoch.
   */
  void sendError(int status, TermflowException error) {
    ByteWriter body = new ByteWriter(256);
    List<Relation.ColumnDefinition> columns =
        Stream.of("sqlstate", "message")
            .map(name -> new Relation.ColumnDefinition(name, DataType.TEXT, false, null))
            .toList();
    new JsonRowWriter(columns, /* isKey= */ false)
        .writeRow(
            Batch.fromRows(
                List.of(DataType.TEXT, DataType.TEXT),
                List.of(
                    List.of(
                        Value.of(error.getSqlState().getCode()), Value.of(error.getMessage())))),
            0,
            body);
    if (!hasBegun && status != 200) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      runWrite(() -> exchange.sendResponseHeaders(status, hasBody ? body.getLength() : -1));
      if (hasBody) {
        runWrite(() -> exchange.getResponseBody().write(body.toByteArray()));
      }
    } else if (!isInEvent) {
      // By the specification, a connection's first event without an id clears the client's last id.
      if (!hasFinishedEpoch
          && exchange.getRequestHeaders().getFirst("Last-Event-ID") instanceof String lastId
          && SubscribeHandler.EPOCH.matcher(lastId).matches()) {
        sendText("id: " + lastId + "\n");
      }
      sendText(
          "event: failure\ndata: "
              + new String(body.toByteArray(), StandardCharsets.UTF_8)
              + "\n\n");
    }
  }

  private void sendText(String text) {
    sendHeadersOnce();
    runWrite(() -> exchange.getResponseBody().write(Utf8.encode(text)));
  }

  private void runWrite(WriteTimeouts.Write write) {
    try {
      watch.runWrite(write);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

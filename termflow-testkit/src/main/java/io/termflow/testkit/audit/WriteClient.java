package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Attempt;
import io.termflow.testkit.audit.Event.Purpose;
import io.termflow.testkit.audit.Event.Write;
import io.termflow.testkit.audit.Event.WriteKind;
import io.termflow.testkit.audit.Rows.AccountRow;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One producer. It sends each write until its outcome is known, on any frontend. */
final class WriteClient {
  static final String DISK_FULL = "53100";

  /** This many rows take over 64 KiB, in two blocks. */
  static final int LARGE_ROW_COUNT = 12_000;

  private static final int LARGE_COPY_INTERVAL = 100;

  private static final List<WriteKind> KEYED_KINDS =
      List.of(
          WriteKind.UPSERT,
          WriteKind.UPSERT,
          WriteKind.UPSERT,
          WriteKind.UPDATE,
          WriteKind.UPDATE,
          WriteKind.DELETE,
          WriteKind.DUPLICATE_KEY);
  private static final List<WriteKind> VALID_KINDS =
      List.of(WriteKind.COPY, WriteKind.COPY, WriteKind.INSERT, WriteKind.TRANSACTION);
  private static final List<WriteKind> FAILING_KINDS =
      List.of(
          WriteKind.BAD_COPY, WriteKind.BAD_INSERT, WriteKind.ROLLBACK, WriteKind.ABANDONED_COPY);

  private final Client client;
  private final HistoryFile history;
  private final int writer;
  private final int meanRowCount;
  private final RandomGenerator random;
  private final BooleanSupplier isExpired;
  private long sequence;
  private long copyCount;
  private @Nullable Write latestWrite;

  /** Once {@code isExpired} returns true, a write is left with an unknown outcome. */
  WriteClient(
      Client client,
      HistoryFile history,
      int writer,
      int meanRowCount,
      RandomGenerator random,
      BooleanSupplier isExpired) {
    this.client = client;
    this.history = history;
    this.writer = writer;
    this.meanRowCount = meanRowCount;
    this.random = random;
    this.isExpired = isExpired;
  }

  void sendNextWrite() {
    boolean isKeyed = writer < Rows.KEYED_WRITER_COUNT;
    List<WriteKind> kinds =
        isKeyed ? KEYED_KINDS : random.nextInt(15) == 0 ? FAILING_KINDS : VALID_KINDS;
    WriteKind kind = kinds.get(random.nextInt(kinds.size()));
    // A few statements span several blocks of the log, and are replicated through row files.
    boolean isLarge =
        kind == WriteKind.COPY && copyCount++ % LARGE_COPY_INTERVAL == writer % LARGE_COPY_INTERVAL;
    int maxRowCount =
        isKeyed
            ? 6
            : kind == WriteKind.COPY && random.nextInt(300) == 0 ? 20_000 : 2 * meanRowCount;
    var write =
        new Write(
            writer,
            ++sequence,
            kind,
            random.nextLong(),
            random.nextInt(2, maxRowCount + 2) + (isLarge ? LARGE_ROW_COUNT : 0),
            HistoryFile.getMicros());
    history.addEvent(write);
    if (random.nextInt(4) == 0) {
      client.switchFrontend();
    }
    if (sendUntilKnown(write, Purpose.FIRST) && kind.isApplied()) {
      Write previousWrite = latestWrite;
      latestWrite = write;
      if (random.nextInt(10) == 0) {
        client.switchFrontend();
        sendUntilKnown(write, Purpose.REPEAT);
      }
      if (previousWrite != null && random.nextInt(30) == 0) {
        sendUntilKnown(previousWrite, Purpose.STALE);
      }
    }
  }

  /** Returns whether the write succeeded. */
  private boolean sendUntilKnown(Write write, Purpose purpose) {
    while (!isExpired.getAsBoolean()) {
      long startMicros = HistoryFile.getMicros();
      int frontend = client.getFrontend();
      try {
        client.executeStatement(
            "SET termflow.write_id = 'audit-" + writer + ":" + write.sequence() + "'");
        sendStatement(write);
        String position =
            write.kind().isApplied() ? client.queryText("SHOW termflow.last_write") : "";
        history.addEvent(
            new Attempt(
                writer,
                write.sequence(),
                purpose,
                frontend,
                startMicros,
                HistoryFile.getMicros(),
                position,
                "",
                ""));
        return true;
      } catch (SQLException failure) {
        String sqlState = String.valueOf(failure.getSQLState());
        history.addEvent(
            new Attempt(
                writer,
                write.sequence(),
                purpose,
                frontend,
                startMicros,
                HistoryFile.getMicros(),
                "",
                sqlState,
                String.valueOf(failure.getMessage())));
        boolean isFinal = !Client.isRetryable(sqlState) && !sqlState.equals(DISK_FULL);
        if (!isFinal || write.kind() == WriteKind.TRANSACTION) {
          client.closeConnection();
        }
        if (isFinal) {
          return false;
        }
        client.switchFrontend();
        Client.sleepMillis(50);
      }
    }
    return false;
  }

  private void sendStatement(Write write) throws SQLException {
    switch (write.kind()) {
      case COPY -> startCopy(write, "").endCopy();
      case BAD_COPY -> startCopy(write, "0,0,0,text,2000-01-01\n").endCopy();
      case ABANDONED_COPY -> {
        startCopy(write, "").flushCopy();
        client.closeConnection();
      }
      case INSERT -> insertEvents(formatEvents(write, "'"));
      case BAD_INSERT ->
          insertEvents(
              Stream.concat(formatEvents(write, "'").stream(), Stream.of("0,0,0,NULL,'2000-01-01'"))
                  .toList());
      case TRANSACTION, ROLLBACK -> {
        List<String> rows = formatEvents(write, "'");
        client.executeStatement("BEGIN");
        try {
          insertEvents(rows.subList(0, rows.size() / 2));
          insertEvents(rows.subList(rows.size() / 2, rows.size()));
        } catch (SQLException failure) {
          client.closeConnection();
          throw failure;
        }
        client.executeStatement(write.kind() == WriteKind.ROLLBACK ? "ROLLBACK" : "COMMIT");
      }
      case UPSERT ->
          client.executeStatement(
              "INSERT INTO "
                  + Rows.ACCOUNTS
                  + " VALUES "
                  + formatAccounts(write)
                  + " ON CONFLICT (account_id) DO UPDATE SET region = excluded.region, balance = "
                  + Rows.ACCOUNTS
                  + ".balance + excluded.balance");
      case UPDATE ->
          client.executeStatement(
              "UPDATE "
                  + Rows.ACCOUNTS
                  + " SET balance = balance + "
                  + write.sequence()
                  + formatCondition(write));
      case DELETE ->
          client.executeStatement("DELETE FROM " + Rows.ACCOUNTS + formatCondition(write));
      case DUPLICATE_KEY ->
          client.executeStatement(
              "INSERT INTO "
                  + Rows.ACCOUNTS
                  + " VALUES (-1, 0, 1), "
                  + formatAccounts(write)
                  + ", (-1, 0, 2)");
    }
  }

  private CopyIn startCopy(Write write, String lastLine) throws SQLException {
    byte[] data =
        (String.join("\n", formatEvents(write, "")) + "\n" + lastLine)
            .getBytes(StandardCharsets.UTF_8);
    CopyIn copy =
        client
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + Rows.EVENTS + " FROM STDIN (FORMAT csv)");
    copy.writeToCopy(data, 0, data.length);
    return copy;
  }

  private void insertEvents(List<String> rows) throws SQLException {
    client.executeStatement(
        "INSERT INTO " + Rows.EVENTS + " VALUES (" + String.join("), (", rows) + ")");
  }

  private static List<String> formatEvents(Write write, String quote) {
    return Rows.generateEvents(write).stream()
        .map(
            row ->
                write.writer()
                    + ","
                    + write.sequence()
                    + ","
                    + row.accountId()
                    + ","
                    + row.amount()
                    + ","
                    + quote
                    + Instant.ofEpochSecond(row.eventSecond())
                    + quote)
        .toList();
  }

  private static String formatAccounts(Write write) {
    return Rows.generateAccounts(write).stream()
        .map(row -> "(" + row.accountId() + ", " + row.region() + ", " + row.balance() + ")")
        .collect(Collectors.joining(", "));
  }

  private static String formatCondition(Write write) {
    return Rows.generateAccounts(write).stream()
        .map(AccountRow::accountId)
        .map(String::valueOf)
        .collect(Collectors.joining(", ", " WHERE account_id IN (", ")"));
  }
}

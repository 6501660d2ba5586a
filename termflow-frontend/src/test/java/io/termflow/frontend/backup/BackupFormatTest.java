package io.termflow.frontend.backup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class BackupFormatTest {
  /** The frames of the records below, as release 1c89524 encodes them. */
  private static final String RELEASED_FRAMES =
      """
      AAAAY1GI66Cntc/RAAACDGV2ZW50cwIACG5vdGUALT0nAAEBAX7uHwAAAmYEtjIBAACPuBhuAOZHTMkAAmEALT0n
      AAEBAC09JwABAQIAAgEICnRvcGljFmJyb2tlcjo5MDky5gUBAFgEAloAAAAYx+3ULODoooIAAgQEAAMCAgIAYQAA
      AAECLQEAAAAAABKB4GH3SlFsmgACAgIAAgIGAEdBUAAAAAAAEV+bqll6CBuKAAIAAgxsb2FkZXIOBAAAAFFVSDi/
      rKGkggAKbm90ZXMCAAhub3RlAC09JwABAQF+7h8AAAJmBLYyAQAAj7gYbgDmR0zJAAJhAC09JwABAQAtPScAAQEY
      VEFCTEUgZXZlbnRzAloBAAAAIbi9Dh1956KCAAACDGxvYWRlcnOYG5kBfrs+igAQdmVyaWZpZXIAAAANJUwolDUX
      TjwADndhcm5pbmcAAAAGZtxMTlT8S5wABA==""";

  @Test
  void releasedEncodingDecodesToTheSameRecords() throws IOException {
    Expression defaultValue =
        new Expression.Call(
            "f",
            List.of(new Expression.Now(), new Expression.Literal(Value.of("a"), DataType.TEXT)),
            DataType.TEXT);
    List<Relation.ColumnDefinition> columns =
        List.of(new Relation.ColumnDefinition("note", DataType.TEXT, true, defaultValue));
    KafkaSource kafka =
        new KafkaSource(
            "topic",
            "broker:9092",
            null,
            KafkaSource.Format.CSV,
            ',',
            2,
            "Z",
            false,
            null,
            List.of(),
            0,
            null,
            null);
    var frames = new ByteArrayOutputStream();
    for (BackupRecord record :
        List.of(
            new BackupRecord.SavedTable(
                new Relation.Table(
                    1,
                    "events",
                    columns,
                    List.of(0),
                    1,
                    -1,
                    kafka,
                    null,
                    0,
                    0,
                    0,
                    false,
                    null,
                    null,
                    0)),
            new BackupRecord.SavedRows(
                1,
                Batch.fromRows(
                    List.of(DataType.TEXT, DataType.BIGINT),
                    List.of(
                        List.of(Value.of("a"), Value.of(300)), List.of(Value.NULL, Value.of(-1))))),
            new BackupRecord.SavedKafkaErrors(
                1, Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(Value.of("GAP"))))),
            new BackupRecord.SavedProducers(
                List.of(new ProducerPosition(1, "loader", 7, 2, List.of(), null, null))),
            new BackupRecord.SavedView(
                "notes",
                columns,
                "TABLE events",
                "Z",
                true,
                0,
                List.of(),
                List.of(),
                false,
                0,
                null,
                false,
                List.of(),
                false,
                false,
                0,
                null,
                null),
            new BackupRecord.SavedRole(
                new SqlRole(
                    1,
                    "loader",
                    AccessLevel.WRITER,
                    true,
                    new Password.StoredPassword("verifier"))),
            new BackupRecord.SavedWarning("warning"),
            new BackupRecord.EndOfBackup(2))) {
      frames.writeBytes(BackupFormat.encodeFrame(record));
    }
    var checksum = new CRC32C();
    byte[] released = Base64.getMimeDecoder().decode(RELEASED_FRAMES);
    checksum.update(released);
    assertEquals(699721862L, checksum.getValue());
    var reencoded = new ByteArrayOutputStream();
    for (var input = new ByteArrayInputStream(released); input.available() > 0; ) {
      reencoded.writeBytes(
          BackupFormat.encodeFrame(
              RecordCodec.decode(BackupRecord.class, BackupFormat.readPayload(input))));
    }
    assertArrayEquals(frames.toByteArray(), reencoded.toByteArray());
  }
}

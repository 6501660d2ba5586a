package io.termflow.core.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("changes the process's feature version")
final class FeatureGateTest {
  enum Mode {
    FAST,
    @Since(2)
    SAFE
  }

  sealed interface Shape {}

  @StoredName("Box")
  record Box(
      int width,
      Mode mode,
      @Added @Since(2) List<String> labels,
      @Added("-1") @Since(value = 2, isOptional = true) long readCount)
      implements Shape {}

  @Since(2)
  record Circle(int radius) implements Shape {}

  sealed interface OldShape {}

  @StoredName("Box")
  record OldBox(int width, Mode mode) implements OldShape {}

  private static final byte[] OLD_ENCODING =
      RecordCodec.encode(OldShape.class, new OldBox(3, Mode.FAST));

  @BeforeEach
  void activateFirstVersion() {
    FeatureVersion.resetActive(1);
  }

  @AfterEach
  void activateLatestVersion() {
    FeatureVersion.resetActive(FeatureVersion.getLatest());
  }

  @Test
  void optionalComponentIsOmittedUntilItsVersionIsActive() {
    Box box = new Box(3, Mode.FAST, List.of(), 7);
    assertArrayEquals(OLD_ENCODING, RecordCodec.encode(Shape.class, box));
    FeatureVersion.raiseActive(2);
    assertEquals(box, RecordCodec.decode(Shape.class, RecordCodec.encode(Shape.class, box)));
  }

  @Test
  void defaultValuesKeepTheirEncodingInEveryVersion() {
    Box box = new Box(3, Mode.FAST, new ArrayList<>(), -1);
    assertArrayEquals(OLD_ENCODING, RecordCodec.encode(Shape.class, box));
    FeatureVersion.raiseActive(2);
    assertArrayEquals(OLD_ENCODING, RecordCodec.encode(Shape.class, box));
    assertEquals(box, RecordCodec.decode(Shape.class, OLD_ENCODING));
  }

  @Test
  void inactiveAdditionsAreRefusedByTheWriterAndAcceptedByTheReader() {
    Map.of(
            "Circle",
            new Circle(1),
            "SAFE",
            new Box(3, Mode.SAFE, List.of(), -1),
            "Box.labels",
            new Box(3, Mode.FAST, List.of("a"), -1))
        .forEach(
            (name, shape) -> {
              FeatureVersion.raiseActive(2);
              byte[] encoded = RecordCodec.encode(Shape.class, shape);
              FeatureVersion.resetActive(1);
              assertEquals(shape, RecordCodec.decode(Shape.class, encoded));
              TermflowException refusal =
                  assertThrows(
                      TermflowException.class, () -> RecordCodec.encode(Shape.class, shape));
              assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, refusal.getSqlState());
              assertTrue(
                  refusal.getMessage().startsWith(name + " needs feature version 2"),
                  refusal.getMessage());
            });
  }
}

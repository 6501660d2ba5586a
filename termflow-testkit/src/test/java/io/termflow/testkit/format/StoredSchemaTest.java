package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class StoredSchemaTest {
  enum OldMode {
    FAST,
    SAFE
  }

  sealed interface OldShape {}

  @StoredName("Box")
  record OldBox(int width, int height, @Nullable String label, OldMode mode) implements OldShape {}

  enum NewMode {
    ADAPTIVE,
    FAST,
    @StoredName("SAFE")
    CHECKED
  }

  sealed interface NewShape {}

  @StoredName("Circle")
  record Circle(int radius) implements NewShape {}

  @StoredName("Box")
  record NewBox(
      int width,
      int height,
      @Nullable String title,
      NewMode mode,
      @Added boolean isFilled,
      @Added("-1") long limit,
      @Added("FAST") NewMode otherMode,
      @Added List<String> names,
      @Added @Nullable Circle hole)
      implements NewShape {}

  record Swapped(int height, int width, @Nullable String label, OldMode mode) {}

  record Retyped(int width, double height, @Nullable String label, OldMode mode) {}

  record Extended(int width, int height, @Nullable String label, OldMode mode, int depth) {}

  enum FewerModes {
    FAST
  }

  record Narrowed(int width, int height, @Nullable String label, FewerModes mode) {}

  @ParameterizedTest
  @MethodSource("io.termflow.testkit.format.Fixture#listReleaseDirectories")
  void currentRecordsReadEveryRelease(Path releaseDirectory) throws Exception {
    StoredSchema released =
        StoredSchema.parseLines(Files.readAllLines(releaseDirectory.resolve("schema.txt")));
    assertEquals(List.of(), StoredRoots.describeSchema().findIncompatibilities(released));
  }

  @Test
  void storedRecordsHaveNamesAndDefaults() throws Exception {
    assertEquals(List.of(), StoredRoots.describeSchema().getAnnotationErrors());
  }

  @Test
  void renamedAndExtendedRecordReadsOldData() {
    assertEquals(List.of(), findIncompatibilities(OldShape.class, NewShape.class));
    assertEquals(
        new NewBox(3, 4, null, NewMode.CHECKED, false, -1, NewMode.FAST, List.of(), null),
        RecordCodec.decode(
            NewShape.class,
            RecordCodec.encode(OldShape.class, new OldBox(3, 4, null, OldMode.SAFE))));
  }

  @Test
  void addedComponentsAreStoredAndRefusedByOlderRecords() {
    NewShape box =
        new NewBox(3, 4, "a", NewMode.FAST, true, 0, NewMode.ADAPTIVE, List.of("b"), new Circle(1));
    byte[] encoded = RecordCodec.encode(NewShape.class, box);
    assertEquals(box, RecordCodec.decode(NewShape.class, encoded));
    assertThrows(TermflowException.class, () -> RecordCodec.decode(OldShape.class, encoded));
  }

  @Test
  void incompatibleChangesAreReported() {
    Map.of(
            Swapped.class, "width was moved or removed",
            Retyped.class, "height has type double instead of int",
            Extended.class, "depth is new, so it needs @Added",
            Narrowed.class, "SAFE was removed")
        .forEach(
            (type, expected) -> {
              String errors = findIncompatibilities(OldBox.class, type).toString();
              assertTrue(errors.contains(expected), errors);
            });
  }

  private static List<String> findIncompatibilities(Class<?> released, Class<?> current) {
    List<String> lines = StoredSchema.describeTypes(Map.of("root", released)).formatLines();
    return StoredSchema.describeTypes(Map.of("root", current))
        .findIncompatibilities(StoredSchema.parseLines(lines));
  }
}

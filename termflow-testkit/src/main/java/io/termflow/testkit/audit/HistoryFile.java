package io.termflow.testkit.audit;

import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A gzip file with one event per line: its type and its fields, separated by tabs. Thread-safe. */
final class HistoryFile implements AutoCloseable {
  private static final String HEADER = "termflow-audit history, format 2";

  @SuppressWarnings("TimeInStaticInitializer")
  private static final long START_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  private static final long START_NANOS = System.nanoTime();

  private final BufferedWriter output;

  HistoryFile(Path path) throws IOException {
    output =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(path)), StandardCharsets.UTF_8));
    output.write(HEADER + "\n");
  }

  static long getMicros() {
    return START_MICROS + (System.nanoTime() - START_NANOS) / 1000;
  }

  synchronized void addEvent(Event event) {
    var line = new StringBuilder(event.getClass().getSimpleName());
    try {
      for (RecordComponent field : event.getClass().getRecordComponents()) {
        String text = String.valueOf(field.getAccessor().invoke(event));
        line.append('\t').append(text.replace('\t', ' ').replace('\n', ' ').replace('\r', ' '));
      }
      output.append(line).append('\n');
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("cannot format " + event, failure);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  static List<Event> readEvents(Path path) throws IOException {
    try (var input =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(path)), StandardCharsets.UTF_8))) {
      String header = input.readLine();
      if (!HEADER.equals(header)) {
        throw new IOException(
            path + " starts with \"" + header + "\", not with \"" + HEADER + "\"");
      }
      Map<String, Class<?>> types =
          Arrays.stream(Event.class.getPermittedSubclasses())
              .collect(Collectors.toMap(Class::getSimpleName, type -> type));
      List<Event> events = new ArrayList<>();
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split("\t", -1);
        try {
          events.add(parseEvent(requireNonNull(types.get(fields[0])), fields));
        } catch (ReflectiveOperationException | RuntimeException failure) {
          throw new IOException(
              "line " + (events.size() + 2) + " of " + path + " is not an event", failure);
        }
      }
      return events;
    }
  }

  private static Event parseEvent(Class<?> type, String[] fields)
      throws ReflectiveOperationException {
    var constructor = type.getDeclaredConstructors()[0];
    Class<?>[] fieldTypes = constructor.getParameterTypes();
    Object[] values = new Object[fieldTypes.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = parseField(fieldTypes[index], fields[index + 1]);
    }
    return (Event) constructor.newInstance(values);
  }

  private static Object parseField(Class<?> type, String text) throws ReflectiveOperationException {
    if (type == int.class) {
      return Integer.valueOf(text);
    } else if (type == long.class) {
      return Long.valueOf(text);
    }
    return type.isEnum() ? type.getField(text).get(null) : text.intern();
  }
}

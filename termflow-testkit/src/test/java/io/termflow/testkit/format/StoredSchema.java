package io.termflow.testkit.format;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.SchemaAnnotations;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The structure of the stored records. Type names only connect the definitions of one schema; two
 * schemas are compared by structure, starting at their roots.
 */
final class StoredSchema {
  private static final String ROOTS = "roots";
  private static final String NONE = "-";

  private enum Kind {
    /** Members are identified by their index. */
    RECORD,
    /** Members are identified by their name: subtypes, enum constants and the roots. */
    CHOICE
  }

  /** {@code defaultValue} is {@link #NONE} unless the member is an {@link Added} component. */
  private record Member(String name, String type, String defaultValue) {}

  private record Definition(Kind kind, List<Member> members) {}

  private final Map<String, Definition> definitions = new TreeMap<>();
  private final List<String> annotationErrors = new ArrayList<>();

  private final int featureVersion;

  private StoredSchema(int featureVersion) {
    this.featureVersion = featureVersion;
  }

  static StoredSchema describeTypes(Map<String, Class<?>> roots) {
    return describeTypes(roots, Integer.MAX_VALUE);
  }

  /** Omits the members whose {@code @Since} is after {@code featureVersion}. */
  static StoredSchema describeTypes(Map<String, Class<?>> roots, int featureVersion) {
    StoredSchema schema = new StoredSchema(featureVersion);
    List<Member> members = schema.addDefinition(ROOTS, Kind.CHOICE);
    new TreeMap<>(roots)
        .forEach((name, type) -> members.add(new Member(name, schema.addType(type), NONE)));
    return schema;
  }

  static StoredSchema parseLines(List<String> lines) {
    StoredSchema schema = new StoredSchema(Integer.MAX_VALUE);
    List<Member> members = new ArrayList<>();
    for (String line : lines) {
      String[] fields = line.strip().split(" ", 3);
      if (line.startsWith(" ")) {
        members.add(new Member(fields[0], fields[1], fields[2]));
      } else {
        members = schema.addDefinition(fields[1], Kind.valueOf(fields[0]));
      }
    }
    return schema;
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    definitions.forEach(
        (name, definition) -> {
          lines.add(definition.kind() + " " + name);
          for (Member member : definition.members()) {
            lines.add("  " + member.name() + " " + member.type() + " " + member.defaultValue());
          }
        });
    return lines;
  }

  List<String> getAnnotationErrors() {
    return annotationErrors;
  }

  /** Returns the reasons why this schema would misread data that has the {@code released} one. */
  List<String> findIncompatibilities(StoredSchema released) {
    return compareSchemas(new Comparison(released, true));
  }

  /** Returns the reasons why this schema and {@code frozen} would not read each other's data. */
  List<String> findDifferences(StoredSchema frozen) {
    return compareSchemas(new Comparison(frozen, false));
  }

  private static List<String> compareSchemas(Comparison comparison) {
    comparison.compareTypes(ROOTS, ROOTS, ROOTS);
    return comparison.errors;
  }

  private List<Member> addDefinition(String name, Kind kind) {
    List<Member> members = new ArrayList<>();
    definitions.put(name, new Definition(kind, members));
    return members;
  }

  private String addType(Type genericType) {
    if (genericType instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::addType)
          .collect(Collectors.joining(",", addType(generic.getRawType()) + "<", ">"));
    }
    Class<?> type = (Class<?>) genericType;
    if (type == Batch.class || !(type.isEnum() || type.isRecord() || type.isSealed())) {
      return type.getSimpleName();
    }
    String name = type.getName().replace("io.termflow.", "");
    if (definitions.containsKey(name)) {
      return name;
    }
    List<Member> members = addDefinition(name, type.isRecord() ? Kind.RECORD : Kind.CHOICE);
    if (type.isEnum()) {
      for (Object constant : requireNonNull(type.getEnumConstants())) {
        if (SchemaAnnotations.getSinceVersion((Enum<?>) constant) <= featureVersion) {
          members.add(new Member(SchemaAnnotations.getStoredName((Enum<?>) constant), NONE, NONE));
        }
      }
    } else if (type.isRecord()) {
      addComponents(name, type.getRecordComponents(), members);
    } else {
      addSubtypes(type, members);
    }
    return name;
  }

  /** Only trailing components are omitted, because the others determine the indexes. */
  private void addComponents(
      String recordName, RecordComponent[] components, List<Member> members) {
    int count = components.length;
    while (count > 0 && SchemaAnnotations.getSinceVersion(components[count - 1]) > featureVersion) {
      count--;
    }
    for (int index = 0; index < count; index++) {
      members.add(describeComponent(recordName, components[index]));
    }
  }

  private Member describeComponent(String recordName, RecordComponent component) {
    Object value = SchemaAnnotations.getDefaultValue(component);
    Added added = component.getAnnotation(Added.class);
    if (added != null
        && (value == null) != component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      annotationErrors.add(
          recordName + "." + component.getName() + " must either be @Nullable or have a default");
    }
    return new Member(
        component.getName(),
        addType(component.getGenericType()),
        added == null ? NONE : "default(" + added.value() + ")");
  }

  private void addSubtypes(Class<?> type, List<Member> members) {
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        addSubtypes(subtype, members);
      }
      return;
    }
    if (SchemaAnnotations.getSinceVersion(type) > featureVersion) {
      return;
    }
    if (!type.isAnnotationPresent(StoredName.class)) {
      annotationErrors.add(type.getName() + " is stored, so it needs @StoredName");
    }
    members.add(new Member(SchemaAnnotations.getStoredName(type), addType(type), NONE));
  }

  private final class Comparison {
    private final StoredSchema released;
    private final Set<List<String>> visitedPairs = new HashSet<>();
    private final List<String> errors = new ArrayList<>();

    private final boolean allowsAdditions;

    Comparison(StoredSchema released, boolean allowsAdditions) {
      this.allowsAdditions = allowsAdditions;
      this.released = released;
    }

    void compareTypes(String subject, String releasedType, String currentType) {
      String[] releasedNames = releasedType.split("[<,>]", -1);
      String[] currentNames = currentType.split("[<,>]", -1);
      boolean isCompatible = releasedNames.length == currentNames.length;
      for (int index = 0; isCompatible && index < releasedNames.length; index++) {
        Definition before = released.definitions.get(releasedNames[index]);
        Definition after = definitions.get(currentNames[index]);
        if (before == null || after == null) {
          isCompatible = releasedNames[index].equals(currentNames[index]);
        } else if (before.kind() != after.kind()) {
          isCompatible = false;
        } else if (visitedPairs.add(List.of(releasedNames[index], currentNames[index]))) {
          switch (before.kind()) {
            case RECORD -> compareRecords(currentNames[index], before.members(), after.members());
            case CHOICE -> compareChoices(currentNames[index], before.members(), after.members());
          }
        }
      }
      if (!isCompatible) {
        errors.add(subject + " has type " + currentType + " instead of " + releasedType);
      }
    }

    private void compareChoices(String name, List<Member> before, List<Member> after) {
      for (Member member : before) {
        String subject = name + "." + member.name();
        after.stream()
            .filter(candidate -> candidate.name().equals(member.name()))
            .findFirst()
            .ifPresentOrElse(
                current -> compareTypes(subject, member.type(), current.type()),
                () -> errors.add(subject + " was removed"));
      }
      // A new root is a new file or payload, which its own code must gate.
      if (!name.equals(ROOTS)) {
        Set<String> names = before.stream().map(Member::name).collect(Collectors.toSet());
        after.stream()
            .filter(member -> !names.contains(member.name()))
            .forEach(member -> checkAddition(name, member));
      }
    }

    private void checkAddition(String name, Member member) {
      if (!allowsAdditions) {
        errors.add(name + "." + member.name() + " is new, so it needs @Since with a later version");
      }
    }

    private void compareRecords(String name, List<Member> before, List<Member> after) {
      List<String> currentNames = after.stream().map(Member::name).toList();
      for (int index = 0; index < before.size(); index++) {
        Member member = before.get(index);
        String subject = name + "." + member.name();
        int currentIndex = currentNames.indexOf(member.name());
        if (index >= after.size() || (currentIndex >= 0 && currentIndex != index)) {
          errors.add(subject + " was moved or removed");
        } else if (!member.defaultValue().equals(after.get(index).defaultValue())) {
          errors.add(subject + " has a different @Added annotation");
        } else {
          compareTypes(subject, member.type(), after.get(index).type());
        }
      }
      after.stream().skip(before.size()).forEach(member -> checkAddition(name, member));
      after.stream()
          .skip(before.size())
          .filter(member -> member.defaultValue().equals(NONE))
          .forEach(
              member -> errors.add(name + "." + member.name() + " is new, so it needs @Added"));
    }
  }
}

package io.termflow.connector.kafka;

import com.google.protobuf.AnyProto;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A compiled .proto file of a registry. See {@link SchemaFile} for {@code registrationMillis}. */
record ProtobufSchema(FileDescriptor file, long registrationMillis) {
  /** Schemas import these without a reference. */
  private static final List<FileDescriptor> WELL_KNOWN_FILES =
      List.of(
          AnyProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          DurationProto.getDescriptor(),
          EmptyProto.getDescriptor(),
          FieldMaskProto.getDescriptor(),
          StructProto.getDescriptor(),
          TimestampProto.getDescriptor(),
          WrappersProto.getDescriptor());

  /** Returns the last of {@code files}. Each is a descriptor in Base64, and follows its imports. */
  static ProtobufSchema parseFiles(List<SchemaFile> files) throws InvalidSchemaException {
    Map<String, FileDescriptor> filesByName = new HashMap<>();
    WELL_KNOWN_FILES.forEach(file -> filesByName.put(file.getName(), file));
    for (SchemaFile file : files) {
      filesByName.put(file.name(), buildFile(file, filesByName));
    }
    SchemaFile root = files.getLast();
    return new ProtobufSchema(
        Objects.requireNonNull(filesByName.get(root.name())), root.registrationMillis());
  }

  private static FileDescriptor buildFile(SchemaFile file, Map<String, FileDescriptor> filesByName)
      throws InvalidSchemaException {
    FileDescriptorProto.Builder definition;
    try {
      definition =
          FileDescriptorProto.parseFrom(Base64.getDecoder().decode(file.text())).toBuilder();
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      throw new InvalidSchemaException(
          "the registry has not returned its descriptor for format=serialized");
    }
    // Otherwise proto2 replaces the invalid bytes of a string.
    definition.setName(file.name()).getOptionsBuilder().setJavaStringCheckUtf8(true);
    FileDescriptor[] imports =
        definition.getDependencyList().stream()
            .map(filesByName::get)
            .filter(Objects::nonNull)
            .toArray(FileDescriptor[]::new);
    try {
      // An import can define only options. The transcoder refuses the data of a missing type.
      return FileDescriptor.buildFrom(
          definition.build(), imports, /* allowUnknownDependencies= */ true);
    } catch (DescriptorValidationException | IllegalArgumentException failure) {
      throw new InvalidSchemaException(String.valueOf(failure.getMessage()));
    }
  }

  /**
   * Reads the indexes that precede a message, and returns its type. They are a count and a path
   * through the nested types, as zigzag varints; the count 0 stands for the file's first type.
   */
  Descriptor readMessageType(CodedInputStream input) throws IOException {
    int indexCount = input.readSInt32();
    if (indexCount < 0) {
      throw ProtobufTranscoder.createError("it has " + indexCount + " message indexes");
    }
    Descriptor type = selectType(file.getMessageTypes(), indexCount == 0 ? 0 : input.readSInt32());
    for (int depth = 1; depth < indexCount; depth++) {
      type = selectType(type.getNestedTypes(), input.readSInt32());
    }
    return type;
  }

  private static Descriptor selectType(List<Descriptor> types, int index) {
    if (index < 0 || index >= types.size()) {
      throw ProtobufTranscoder.createError("its schema has no message type with index " + index);
    }
    return types.get(index);
  }
}

package io.termflow.core.codec;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binary encoding of messages, plans and stored records, derived from their declared types.
 *
 * <p>Supported are records, sealed interfaces of records, enums, List, Map, String, boolean, int,
 * long, double, byte[], long[] and {@link Batch}; any component may be null. Subtypes and enum
 * constants are identified by a hash of their {@link StoredName}. New ones are therefore compatible
 * with stored data, and so are components that are marked {@link Added}. {@link Since} keeps them
 * from nodes of older builds.
 */
public final class RecordCodec {
  /**
   * A class, because a call through an interface searches a table, which is rarely in the cache.
   */
  private abstract static class Codec {
    abstract void write(ByteWriter output, Object value);

    abstract Object read(ByteReader input);
  }

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          if (type.isEnum()) {
            return new EnumCodec(type);
          } else if (type.isRecord() && type != Batch.class) {
            return new ComponentCodec(type);
          }
          return type.isSealed() ? new SubtypeCodec(type) : new Scalar(type);
        }
      };

  private RecordCodec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    ByteWriter output = new ByteWriter(256);
    write(output, type, value);
    return output.toByteArray();
  }

  public static <T> T decode(Class<T> type, byte[] bytes) {
    return read(new ByteReader(bytes), type);
  }

  public static <T> void write(ByteWriter output, Class<T> type, T value) {
    CODECS.get(type).write(output, value);
  }

  public static <T> T read(ByteReader input, Class<T> type) {
    try {
      return type.cast(CODECS.get(type).read(input));
    } catch (TermflowException failure) {
      throw failure;
    } catch (RuntimeException malformed) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED, "cannot decode " + type.getSimpleName(), malformed);
    }
  }

  /** Terminates for recursive types, because records and subtypes resolve their parts on use. */
  private static Codec getCodec(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return new ListCodec(getCodec(arguments[0]));
      } else if (generic.getRawType() == Map.class) {
        return new MapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
      }
      return getCodec(generic.getRawType());
    }
    return CODECS.get((Class<?>) type);
  }

  private static final class Scalar extends Codec {
    private enum Kind {
      BOOLEAN,
      INT,
      LONG,
      DOUBLE,
      STRING,
      BYTES,
      LONGS,
      BATCH
    }

    private final Kind kind;

    Scalar(Class<?> type) {
      kind =
          switch (type.getSimpleName()) {
            case "boolean", "Boolean" -> Kind.BOOLEAN;
            case "int", "Integer" -> Kind.INT;
            case "long", "Long" -> Kind.LONG;
            case "double", "Double" -> Kind.DOUBLE;
            case "String" -> Kind.STRING;
            case "byte[]" -> Kind.BYTES;
            case "long[]" -> Kind.LONGS;
            case "Batch" -> Kind.BATCH;
            default -> throw new IllegalArgumentException("no encoding for " + type);
          };
    }

    @Override
    void write(ByteWriter output, Object value) {
      switch (kind) {
        case BOOLEAN -> output.writeByte((Boolean) value ? 1 : 0);
        case INT, LONG -> output.writeVarLong(((Number) value).longValue());
        case DOUBLE -> output.writeLong(Double.doubleToRawLongBits((Double) value));
        case STRING -> output.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8));
        case BYTES -> output.writeBytes((byte[]) value);
        case LONGS -> {
          long[] values = (long[]) value;
          output.writeVarLong(values.length);
          BatchCodec.writeLongs(output, values, values.length);
        }
        case BATCH -> BatchCodec.writeBatch(output, (Batch) value);
      }
    }

    @Override
    Object read(ByteReader input) {
      return switch (kind) {
        case BOOLEAN -> input.readByte() != 0;
        case INT -> input.readVarInt();
        case LONG -> input.readVarLong();
        case DOUBLE -> Double.longBitsToDouble(input.readLong());
        case STRING -> new String(input.readBytes(), StandardCharsets.UTF_8);
        case BYTES -> input.readBytes();
        case LONGS -> BatchCodec.readLongs(input, input.readVarInt());
        case BATCH -> BatchCodec.readBatch(input);
      };
    }
  }

  private static final class ListCodec extends Codec {
    private final Codec elementCodec;

    ListCodec(Codec elementCodec) {
      this.elementCodec = elementCodec;
    }

    @Override
    void write(ByteWriter output, Object value) {
      List<?> elements = (List<?>) value;
      output.writeVarLong(elements.size());
      for (Object element : elements) {
        elementCodec.write(output, element);
      }
    }

    @Override
    Object read(ByteReader input) {
      int size = input.readVarInt();
      List<Object> elements = new ArrayList<>(Math.min(size, input.getRemaining()));
      for (int index = 0; index < size; index++) {
        elements.add(elementCodec.read(input));
      }
      return elements;
    }
  }

  private static final class MapCodec extends Codec {
    private final Codec keyCodec;
    private final Codec valueCodec;

    MapCodec(Codec keyCodec, Codec valueCodec) {
      this.keyCodec = keyCodec;
      this.valueCodec = valueCodec;
    }

    @Override
    void write(ByteWriter output, Object value) {
      Map<?, ?> entries = (Map<?, ?>) value;
      output.writeVarLong(entries.size());
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        keyCodec.write(output, entry.getKey());
        valueCodec.write(output, entry.getValue());
      }
    }

    @Override
    Object read(ByteReader input) {
      Map<Object, Object> entries = new LinkedHashMap<>();
      for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
        entries.put(keyCodec.read(input), valueCodec.read(input));
      }
      return entries;
    }
  }

  private static final class EnumCodec extends Codec {
    private final TagTable<Object> constants = new TagTable<>();
    private final int[] tagsByOrdinal;
    private final int[] sinceVersionsByOrdinal;

    EnumCodec(Class<?> type) {
      Object[] values = requireNonNull(type.getEnumConstants());
      tagsByOrdinal = new int[values.length];
      sinceVersionsByOrdinal = new int[values.length];
      for (int ordinal = 0; ordinal < values.length; ordinal++) {
        int tag = SchemaAnnotations.getStoredName((Enum<?>) values[ordinal]).hashCode();
        tagsByOrdinal[ordinal] = tag;
        sinceVersionsByOrdinal[ordinal] =
            SchemaAnnotations.getSinceVersion((Enum<?>) values[ordinal]);
        Checks.checkState(constants.tryAdd(tag, values[ordinal]), "duplicate tag in " + type);
      }
    }

    @Override
    void write(ByteWriter output, Object value) {
      Enum<?> constant = (Enum<?>) value;
      int ordinal = constant.ordinal();
      if (sinceVersionsByOrdinal[ordinal] != 0) {
        FeatureVersion.checkActive(sinceVersionsByOrdinal[ordinal], constant.name());
      }
      output.writeInt(tagsByOrdinal[ordinal]);
    }

    @Override
    Object read(ByteReader input) {
      return constants.getTarget(input.readInt());
    }
  }

  private static final class SubtypeCodec extends Codec {
    private final TagTable<ComponentCodec> codecsByTag = new TagTable<>();
    private final IdentityHashMap<Class<?>, ComponentCodec> codecsByClass = new IdentityHashMap<>();

    SubtypeCodec(Class<?> type) {
      addSubtypes(type);
    }

    private void addSubtypes(Class<?> type) {
      if (type.isSealed()) {
        for (Class<?> subtype : type.getPermittedSubclasses()) {
          addSubtypes(subtype);
        }
      } else if (!codecsByClass.containsKey(type)) {
        ComponentCodec codec = (ComponentCodec) CODECS.get(type);
        codecsByClass.put(type, codec);
        Checks.checkState(codecsByTag.tryAdd(codec.tag, codec), "two subtypes have the same tag");
      }
    }

    @Override
    void write(ByteWriter output, Object value) {
      ComponentCodec codec = requireNonNull(codecsByClass.get(value.getClass()));
      if (codec.sinceVersion != 0) {
        FeatureVersion.checkActive(codec.sinceVersion, codec.type.getSimpleName());
      }
      output.writeInt(codec.tag);
      codec.write(output, value);
    }

    @Override
    Object read(ByteReader input) {
      return codecsByTag.getTarget(input.readInt()).read(input);
    }
  }

  /** A record component that is marked {@link Since}. */
  private record GatedComponent(
      int index, String name, int sinceVersion, boolean isOptional, @Nullable Object defaultValue) {
    /** The default is omitted in every version, so that hashes of older values stay the same. */
    boolean isOmitted(@Nullable Object value) {
      if (Objects.deepEquals(value, defaultValue)) {
        return true;
      } else if (isOptional) {
        return !FeatureVersion.isActive(sinceVersion);
      }
      FeatureVersion.checkActive(sinceVersion, name);
      return false;
    }
  }

  /**
   * Encodes a record as a bit mask of its null components, followed by the others. The bit of an
   * {@link Added} component is inverted, so that a mask from before its addition marks it absent.
   */
  private static final class ComponentCodec extends Codec {
    private record Layout(
        RecordAccessor accessor,
        Codec[] codecs,
        @Nullable Object[] defaults,
        long addedMask,
        GatedComponent[] gatedComponents) {}

    private final Class<?> type;
    private final int tag;
    private final int sinceVersion;

    /** Immutable, so a race only creates it twice. */
    private @Nullable Layout cachedLayout;

    ComponentCodec(Class<?> type) {
      this.type = type;
      tag = SchemaAnnotations.getStoredName(type).hashCode();
      sinceVersion = SchemaAnnotations.getSinceVersion(type);
    }

    private Layout getLayout() {
      Layout layout = cachedLayout;
      if (layout == null) {
        RecordComponent[] components = type.getRecordComponents();
        Codec[] codecs = new Codec[components.length];
        @Nullable Object[] defaults = new @Nullable Object[components.length];
        long addedMask = 0;
        List<GatedComponent> gated = new ArrayList<>();
        for (int index = 0; index < components.length; index++) {
          codecs[index] = getCodec(components[index].getGenericType());
          defaults[index] = SchemaAnnotations.getDefaultValue(components[index]);
          addedMask |= components[index].isAnnotationPresent(Added.class) ? 1L << index : 0;
          if (components[index].getAnnotation(Since.class) instanceof Since since) {
            String name = type.getSimpleName() + "." + components[index].getName();
            Checks.checkState((addedMask >> index & 1) != 0, name + " has @Since without @Added");
            gated.add(
                new GatedComponent(
                    index, name, since.value(), since.isOptional(), defaults[index]));
          }
        }
        layout =
            new Layout(
                RecordAccessor.generateAccessor(type),
                codecs,
                defaults,
                addedMask,
                gated.toArray(GatedComponent[]::new));
        cachedLayout = layout;
      }
      return layout;
    }

    @Override
    void write(ByteWriter output, Object value) {
      Layout layout = getLayout();
      @Nullable Object[] components = new @Nullable Object[layout.codecs.length];
      layout.accessor.copyComponents(value, components);
      for (GatedComponent gated : layout.gatedComponents) {
        if (gated.isOmitted(components[gated.index])) {
          components[gated.index] = null;
        }
      }
      long nullMask = 0;
      for (int index = 0; index < components.length; index++) {
        nullMask |= components[index] == null ? 1L << index : 0;
      }
      output.writeVarLong(nullMask ^ layout.addedMask);
      for (int index = 0; index < components.length; index++) {
        Object component = components[index];
        if (component != null) {
          layout.codecs[index].write(output, component);
        }
      }
    }

    @Override
    Object read(ByteReader input) {
      Layout layout = getLayout();
      long nullMask = input.readVarLong() ^ layout.addedMask;
      @Nullable Object[] components = new @Nullable Object[layout.codecs.length];
      if (nullMask >>> components.length != 0) {
        throw new TermflowException(
            SqlState.DATA_CORRUPTED,
            "encoded "
                + type.getSimpleName()
                + " has more than "
                + components.length
                + " components");
      }
      for (int index = 0; index < components.length; index++) {
        components[index] =
            (nullMask >> index & 1) == 0
                ? layout.codecs[index].read(input)
                : layout.defaults[index];
      }
      return layout.accessor.createRecord(components);
    }
  }
}

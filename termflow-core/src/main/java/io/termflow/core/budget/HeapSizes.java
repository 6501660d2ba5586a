package io.termflow.core.budget;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a plan or an expression retains, for caches that are bounded in bytes.
 */
public final class HeapSizes {
  private static final int HEADER_BYTES = 16;
  private static final int SLOT_BYTES = 8;
  private static final int MAP_ENTRY_BYTES = 48;

  private record Layout(long byteCount, List<Field> references) {}

  /** Objects of other libraries count as a header alone. */
  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          long byteCount = HEADER_BYTES;
          List<Field> references = new ArrayList<>();
          for (Class<?> owner = type;
              owner != null && owner.getName().startsWith("io.termflow.");
              owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())) {
                byteCount += SLOT_BYTES;
                if (!field.getType().isPrimitive() && !field.getType().isEnum()) {
                  field.setAccessible(true);
                  references.add(field);
                }
              }
            }
          }
          return new Layout(byteCount, references);
        }
      };

  private HeapSizes() {}

  /** No other thread may change the objects that {@code root} refers to. */
  public static long estimateBytes(Object root) {
    return estimateBytes(root, _ -> false);
  }

  /** Omits the objects that satisfy {@code isShared}, and what only they refer to. */
  public static long estimateBytes(Object root, Predicate<Object> isShared) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(root));
    long byteCount = 0;
    while (!pending.isEmpty()) {
      Object next = pending.pop();
      if (!isShared.test(next) && visited.add(next)) {
        byteCount += measureObject(next, pending);
      }
    }
    return byteCount;
  }

  /** Returns the size of {@code object} alone, and adds its references to {@code pending}. */
  private static long measureObject(Object object, Deque<Object> pending) {
    return switch (object) {
      case String text -> 2L * HEADER_BYTES + 2L * text.length();
      case byte[] bytes -> (long) HEADER_BYTES + bytes.length;
      case Object[] elements -> addElements(Arrays.asList(elements), SLOT_BYTES, pending);
      case List<?> elements -> addElements(elements, SLOT_BYTES, pending);
      case Collection<?> elements -> addElements(elements, MAP_ENTRY_BYTES, pending);
      case Map<?, ?> map ->
          addElements(map.keySet(), MAP_ENTRY_BYTES, pending)
              + addElements(map.values(), 0, pending);
      default ->
          object.getClass().isArray()
              ? HEADER_BYTES + (long) SLOT_BYTES * Array.getLength(object)
              : addFields(object, pending);
    };
  }

  private static long addElements(
      Collection<?> elements, long elementBytes, Deque<Object> pending) {
    elements.forEach(element -> addReference(element, pending));
    return 2L * HEADER_BYTES + elementBytes * elements.size();
  }

  private static long addFields(Object object, Deque<Object> pending) {
    Layout layout = LAYOUTS.get(object.getClass());
    try {
      for (Field field : layout.references()) {
        addReference(field.get(object), pending);
      }
    } catch (IllegalAccessException failure) {
      throw new LinkageError("cannot read a field of " + object.getClass(), failure);
    }
    return layout.byteCount();
  }

  private static void addReference(@Nullable Object target, Deque<Object> pending) {
    if (target != null) {
      pending.push(target);
    }
  }
}

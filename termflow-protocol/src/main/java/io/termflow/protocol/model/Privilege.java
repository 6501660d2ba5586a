package io.termflow.protocol.model;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A privilege on a relation, function, schema or database. A set of them is a mask of their bits.
 */
public enum Privilege {
  INSERT(0, 'a'),
  SELECT(1, 'r'),
  UPDATE(2, 'w'),
  DELETE(3, 'd'),
  TRUNCATE(4, 'D'),
  REFERENCES(5, 'x'),
  TRIGGER(6, 't'),
  USAGE(7, 'U'),
  CREATE(8, 'C'),
  TEMPORARY(9, 'T'),
  CONNECT(10, 'c'),
  EXECUTE(11, 'X');

  private final int bitIndex;
  private final char letter;

  /** {@code bitIndex} is stored. {@code letter} is the one of PostgreSQL's type aclitem. */
  Privilege(int bitIndex, char letter) {
    this.bitIndex = bitIndex;
    this.letter = letter;
  }

  public static int createMask(Privilege... privileges) {
    int mask = 0;
    for (Privilege privilege : privileges) {
      mask |= privilege.getMask();
    }
    return mask;
  }

  public static List<Privilege> listPrivileges(int mask) {
    return Arrays.stream(values()).filter(privilege -> privilege.isIn(mask)).toList();
  }

  /** Returns the privilege with the keyword {@code name}, in any case, or null. */
  public static @Nullable Privilege findPrivilege(String name) {
    return Arrays.stream(values())
        .filter(
            privilege ->
                privilege.name().equalsIgnoreCase(name)
                    || (privilege == TEMPORARY && name.equalsIgnoreCase("temp")))
        .findFirst()
        .orElse(null);
  }

  public int getMask() {
    return 1 << bitIndex;
  }

  public char getLetter() {
    return letter;
  }

  public boolean isIn(int mask) {
    return (mask & getMask()) != 0;
  }
}

package io.termflow.protocol.model;

import io.termflow.core.type.DataType;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and options that make a {@link Relation.PlainView} a SQL function.
 *
 * @param resultTypes the declared type of each result column
 * @param isStrict whether a NULL argument yields NULL, or no rows
 * @param hasStringBody whether the body's timestamptz literals are read in the caller's time zone
 */
public record FunctionSignature(
    List<Parameter> parameters,
    List<DataType> resultTypes,
    boolean returnsSet,
    boolean isStrict,
    Volatility volatility,
    boolean hasStringBody) {
  /** {@code name} is empty for an unnamed parameter. {@code defaultText} is a SQL expression. */
  public record Parameter(String name, DataType type, @Nullable String defaultText) {}

  /** As declared. It does not affect evaluation, because every call is inlined. */
  public enum Volatility {
    IMMUTABLE,
    STABLE,
    VOLATILE
  }

  public List<DataType> listParameterTypes() {
    return parameters.stream().map(Parameter::type).toList();
  }

  /** Returns the index of the parameter {@code name}, or -1. */
  public int findParameter(String name) {
    return parameters.stream().map(Parameter::name).toList().indexOf(name);
  }

  /** Returns the {@link Relation#getLocalName} of a function, such as {@code f(integer, text)}. */
  public String formatName(String functionName) {
    return formatName(functionName, listParameterTypes());
  }

  public static String formatName(String functionName, List<DataType> parameterTypes) {
    return parameterTypes.stream()
        .map(type -> type.kind().getSqlName())
        .collect(Collectors.joining(", ", functionName + "(", ")"));
  }

  /** Returns the name without the parameter types, or null if {@code localName} is reserved. */
  public @Nullable String findFunctionName(String localName) {
    String suffix = formatName("");
    return localName.endsWith(suffix)
        ? localName.substring(0, localName.length() - suffix.length())
        : null;
  }
}

package io.termflow.dataflow.function;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One signature of a function or operator, with its properties and implementation. */
public final class Overload {
  /** As a parameter: accepts every type. */
  static final TypeKind ANY = TypeKind.UNKNOWN;

  private final List<TypeKind> parameters;
  private Function<List<Expression>, DataType> typeRule;
  private @Nullable Function<List<Expression>, Expression> expansion;
  private @Nullable Kernel kernel;
  private @Nullable Predicate<Call> infallibleCondition;
  private boolean isCheap;
  private boolean isExpensive;
  private boolean isStrict = true;
  private boolean isVariadic;

  Overload(TypeKind result, List<TypeKind> parameters) {
    this.parameters = parameters;
    typeRule = _ -> DataType.of(result);
  }

  public Kernel getKernel() {
    return requireNonNull(kernel);
  }

  public boolean canFail(Call call) {
    return infallibleCondition == null || !infallibleCondition.test(call);
  }

  /**
   * Returns whether {@code call} takes a few nanoseconds per row, and tolerates any input longs.
   */
  public boolean isCheap(Call call) {
    boolean hasBytesInput = false;
    for (Expression argument : call.arguments()) {
      hasBytesInput |= !argument.type().isLong() && !(argument instanceof Literal);
    }
    return isCheap && call.type().isLong() && !(hasBytesInput && canFail(call));
  }

  /** Returns whether a row costs more than the lookup of a cached result. */
  public boolean isExpensive() {
    return isExpensive;
  }

  public boolean isStrict() {
    return isStrict;
  }

  boolean acceptsCount(int argumentCount) {
    return isVariadic ? argumentCount >= parameters.size() : argumentCount == parameters.size();
  }

  boolean hasParametersOf(Overload other) {
    return parameters.equals(other.parameters);
  }

  TypeKind getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** Returns the expression for arguments that have the parameters' types. */
  Expression createCall(String name, List<Expression> arguments) {
    return expansion != null
        ? expansion.apply(arguments)
        : new Call(name, arguments, typeRule.apply(arguments));
  }

  Overload deriveType(Function<List<Expression>, DataType> rule) {
    typeRule = rule;
    return this;
  }

  Overload markInfallible() {
    return markInfallibleIf(_ -> true);
  }

  Overload markInfallibleIf(Predicate<Call> condition) {
    infallibleCondition = condition;
    return this;
  }

  Overload markExpensive() {
    isExpensive = true;
    return this;
  }

  Overload markCheap() {
    isCheap = true;
    return this;
  }

  /** Makes the implementation see NULL arguments. */
  Overload markNonStrict() {
    isStrict = false;
    return this;
  }

  /** Lets the last parameter repeat. */
  Overload markVariadic() {
    isVariadic = true;
    return this;
  }

  /** Gives new calls the name {@code successor}; this implementation remains for stored plans. */
  Overload replaceBy(String successor) {
    expansion = arguments -> new Call(successor, arguments, typeRule.apply(arguments));
    return this;
  }

  /** Defines the call as another expression of its arguments. */
  void expandTo(Function<List<Expression>, Expression> rule) {
    expansion = rule;
  }

  void computeVector(Kernel implementation) {
    kernel = implementation;
  }

  void computeLong(ToLongFunction<Arguments> function) {
    kernel = arguments -> RowKernels.computeLongs(arguments, function);
  }

  void computeBoolean(Predicate<Arguments> function) {
    computeLong(row -> function.test(row) ? 1 : 0);
  }

  void computeDouble(ToDoubleFunction<Arguments> function) {
    computeLong(row -> Double.doubleToRawLongBits(function.applyAsDouble(row)));
  }

  /** See {@link RowKernels#computeObjects}. */
  void computeObject(Function<Arguments, @Nullable Object> function) {
    kernel = arguments -> RowKernels.computeObjects(arguments, function);
  }

  void appendRows(BiConsumer<Arguments, VectorBuilder> appender) {
    kernel = arguments -> RowKernels.appendRows(arguments, appender);
  }
}

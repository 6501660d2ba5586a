package io.termflow.dataflow.expression;

import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;

/**
 * Generates the {@link FusedLoop} of an expression that {@link FusedEvaluator#countFusibleCalls}
 * accepts. Each node leaves a double or a long on the operand stack.
 */
final class FusedLoopGenerator {
  private static final ClassDesc KERNELS = ClassDesc.of(FusedKernels.class.getName());
  private static final int COLUMNS_SLOT = 1;
  private static final int RESULT_SLOT = 2;
  private static final int ROW_SLOT = 3;
  private static final int FAILURE_SLOT = 4;
  private static final int FIRST_ARRAY_SLOT = 6;

  private final CodeBuilder code;
  private final List<Integer> columns;

  private FusedLoopGenerator(CodeBuilder code, List<Integer> columns) {
    this.code = code;
    this.columns = columns;
  }

  /** The class is hidden, so it is unloaded with its last evaluator. */
  static FusedLoop generateLoop(Expression expression, List<Integer> columns) {
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(FusedLoop.class.getPackageName(), "GeneratedKernels"),
                builder ->
                    builder
                        .withInterfaceSymbols(ClassDesc.of(FusedLoop.class.getName()))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "computeRows",
                            MethodTypeDesc.of(CD_long, CD_long.arrayType(2), CD_long.arrayType()),
                            ClassFile.ACC_PUBLIC,
                            code -> new FusedLoopGenerator(code, columns).emitLoop(expression)));
    try {
      return (FusedLoop)
          MethodHandles.lookup()
              .defineHiddenClass(classFile, true)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException failure) {
      throw TermflowException.from(failure);
    }
  }

  private void emitLoop(Expression expression) {
    for (int index = 0; index < columns.size(); index++) {
      code.aload(COLUMNS_SLOT).loadConstant(index).aaload().astore(FIRST_ARRAY_SLOT + index);
    }
    code.iconst_0().istore(ROW_SLOT).lconst_0().lstore(FAILURE_SLOT);
    Label end = code.newLabel();
    Label start = code.newBoundLabel();
    code.iload(ROW_SLOT).aload(RESULT_SLOT).arraylength().if_icmpge(end);
    code.aload(RESULT_SLOT).iload(ROW_SLOT);
    emitNode(expression);
    if (isDouble(expression)) {
      emitMagnitudeCheck(0, Double.MAX_VALUE);
      code.invokestatic(CD_Double, "doubleToRawLongBits", MethodTypeDesc.of(CD_long, CD_double));
    }
    code.lastore().iinc(ROW_SLOT, 1).goto_(start);
    code.labelBinding(end).lload(FAILURE_SLOT).lreturn();
  }

  private void emitNode(Expression expression) {
    switch (expression) {
      case Column column -> {
        code.aload(FIRST_ARRAY_SLOT + columns.indexOf(column.index())).iload(ROW_SLOT).laload();
        if (isDouble(column)) {
          code.invokestatic(CD_Double, "longBitsToDouble", MethodTypeDesc.of(CD_double, CD_long));
        }
      }
      case Literal literal when isDouble(literal) -> code.loadConstant(getDouble(literal));
      case Literal literal -> code.loadConstant(literal.value().getLong());
      case Call call when Expressions.isComparison(call.name()) -> emitComparison(call);

      case Call call when call.name().equals(Expressions.CAST) -> emitCast(call);
      case Call call when isDouble(call) -> emitDoubleOperator(call);
      default -> emitIntegerOperator((Call) expression);
    }
  }

  private void emitComparison(Call call) {
    boolean isDouble = isDouble(call.arguments().getFirst());
    for (Expression operand : call.arguments()) {
      emitNode(operand);
      if (isDouble) {
        emitMagnitudeCheck(0, Double.MAX_VALUE);
      }
    }
    String method =
        switch (call.name()) {
          case Expressions.LESS, Expressions.GREATER_OR_EQUAL -> "isLess";
          case Expressions.GREATER, Expressions.LESS_OR_EQUAL -> "isGreater";
          default -> "isUnequal";
        };
    ClassDesc type = isDouble ? CD_double : CD_long;
    emitKernelCall(isDouble ? method + "Double" : method, type, type);
    if (call.name().endsWith(Expressions.EQUAL)) {
      code.lconst_1().lxor();
    }
  }

  private void emitCast(Call cast) {
    Expression operand = cast.arguments().getFirst();
    boolean isFloor = Expressions.isCall(operand, "floor");
    emitNode(isFloor ? Expressions.getArguments(operand).getFirst() : operand);
    if (isDouble(cast)) {
      code.l2d();
      return;
    }
    if (isDouble(operand)) {
      emitMagnitudeCheck(0, 0x1p50);
      emitKernelCall(isFloor ? "floorToInteger" : "roundToInteger", CD_double);
    }
    emitWidthCheck(cast.type());
  }

  /** An infinite or NaN operand yields such a result, so only the last result needs that check. */
  private void emitDoubleOperator(Call call) {
    Expression right = call.arguments().getLast();
    emitNode(call.arguments().getFirst());
    emitNode(right);
    switch (call.name()) {
      case "+" -> code.dadd();
      case "-" -> code.dsub();
      default -> {
        code.dmul();
        if (!(right instanceof Literal factor && Math.abs(getDouble(factor)) >= 1)) {
          // A product of 0 may be an underflow.
          emitMagnitudeCheck(Double.MIN_VALUE, Double.MAX_VALUE);
        }
      }
    }
  }

  private void emitIntegerOperator(Call call) {
    long bound = 1L << (call.name().equals("*") ? 31 : 61);
    for (Expression operand : call.arguments()) {
      emitNode(operand);
      if (operand.type().kind() == TypeKind.BIGINT) {
        emitRangeCheck(-bound, bound - 1);
      }
    }
    switch (call.name()) {
      case "+" -> code.ladd();
      case "-" -> code.lsub();
      default -> code.lmul();
    }
    emitWidthCheck(call.type());
  }

  private void emitWidthCheck(DataType type) {
    if (type.kind() == TypeKind.SMALLINT) {
      emitRangeCheck(Short.MIN_VALUE, Short.MAX_VALUE);
    } else if (type.kind() == TypeKind.INTEGER) {
      emitRangeCheck(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
  }

  private void emitRangeCheck(long low, long high) {
    emitCheck("checkRange", CD_long, low, high);
  }

  private void emitMagnitudeCheck(double low, double high) {
    emitCheck(
        "checkMagnitude",
        CD_double,
        Double.doubleToRawLongBits(low),
        Double.doubleToRawLongBits(high));
  }

  /** Checks the value on top of the stack, and leaves it there. */
  private void emitCheck(String method, ClassDesc type, long low, long high) {
    code.dup2().loadConstant(low).loadConstant(high);
    emitKernelCall(method, type, CD_long, CD_long);
    code.lload(FAILURE_SLOT).lor().lstore(FAILURE_SLOT);
  }

  private void emitKernelCall(String method, ClassDesc... parameters) {
    code.invokestatic(KERNELS, method, MethodTypeDesc.of(CD_long, parameters));
  }

  private static boolean isDouble(Expression expression) {
    return expression.type().kind() == TypeKind.DOUBLE;
  }

  private static double getDouble(Literal literal) {
    return Double.longBitsToDouble(literal.value().getLong());
  }
}

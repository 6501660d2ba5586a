package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A function in DROP, ALTER or GRANT. {@code parameterTypes} is null if the name has no list. */
public record FunctionReference(QualifiedName name, @Nullable List<TypeName> parameterTypes) {}

package io.termflow.frontend.statement;

import io.termflow.core.type.DataType;

/** One column of a statement's result. */
public record ResultColumn(String name, DataType type) {}

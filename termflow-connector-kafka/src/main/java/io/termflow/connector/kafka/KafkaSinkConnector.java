package io.termflow.connector.kafka;

import io.termflow.connector.sink.SinkConnector;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import io.termflow.formats.JsonRowWriter;
import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;
import java.util.Map;

/** Delivers the changes of views to Kafka topics, in Kafka's transactions. */
public final class KafkaSinkConnector implements SinkConnector {
  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public ChangeMode checkDefinition(
      Map<String, String> options,
      List<Relation.ColumnDefinition> columns,
      List<Integer> keyIndexes,
      NodeConfig node) {
    SinkOptions parsed = SinkOptions.parseOptions(options);
    ClientSettings settings = parsed.loadSettings(node);
    if (parsed.isAvro()) {
      settings.createSchemaRegistry(parsed.schemaRegistryUrl(), parsed.topic());
      AvroRowWriter.checkNames(columns);
    } else {
      for (int index : keyIndexes) {
        TypeKind kind = columns.get(index).type().kind();
        if (kind.isArray() && JsonRowWriter.isJson(kind.getElementKind())) {
          throw TermflowException.createUnsupported(
              "a key of type "
                  + kind.getSqlName()
                  + " in format json, in which NULL and JSON's null are equal,");
        }
      }
    }
    return switch (parsed.envelope()) {
      case UPSERT -> ChangeMode.UPSERTS;
      case DEBEZIUM -> ChangeMode.ROW_PAIRS;
      case APPEND -> ChangeMode.INSERTIONS;
    };
  }

  @Override
  public SinkWriter openWriter(SinkContext context) {
    SinkTopic topic = new SinkTopic(context);
    try {
      return topic.callBrokers(() -> new KafkaSinkWriter(context, topic));
    } catch (RuntimeException | Error failure) {
      topic.close();
      throw failure;
    }
  }

  @Override
  public void releaseSink(SinkContext context) {
    try (SinkTopic topic = new SinkTopic(context)) {
      topic.runOnBrokers(topic::releaseSink);
    }
  }
}

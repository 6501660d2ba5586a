package io.termflow.peer.connector;

import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsSourceWatermark;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.types.RowKind;

/** Makes {@link EventSource} and {@link CountingSink} available to Flink SQL. */
public final class EventConnector implements DynamicTableSourceFactory, DynamicTableSinkFactory {
  public static final String IDENTIFIER = "events";
  public static final ConfigOption<String> DIRECTORY =
      ConfigOptions.key("directory").stringType().noDefaultValue();
  public static final ConfigOption<String> TABLE =
      ConfigOptions.key("table").stringType().noDefaultValue();
  public static final ConfigOption<Integer> REGION =
      ConfigOptions.key("region").intType().noDefaultValue();
  public static final ConfigOption<Integer> COUNTER_GROUP =
      ConfigOptions.key("counter-group").intType().noDefaultValue();

  @Override
  public String factoryIdentifier() {
    return IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(DIRECTORY, COUNTER_GROUP);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(TABLE, REGION);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    Configuration options = Configuration.fromMap(context.getCatalogTable().getOptions());
    return new SourceTable(
        new EventSource(
            options.get(DIRECTORY),
            options.get(TABLE),
            options.get(REGION),
            options.get(COUNTER_GROUP)));
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    Configuration options = Configuration.fromMap(context.getCatalogTable().getOptions());
    return new SinkTable(new CountingSink(options.get(DIRECTORY), options.get(COUNTER_GROUP)));
  }

  private record SourceTable(EventSource source)
      implements ScanTableSource, SupportsSourceWatermark {
    @Override
    public ChangelogMode getChangelogMode() {
      return ChangelogMode.insertOnly();
    }

    @Override
    public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
      return SourceProvider.of(source);
    }

    @Override
    public DynamicTableSource copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return source.table();
    }

    @Override
    public void applySourceWatermark() {}
  }

  private record SinkTable(CountingSink sink) implements DynamicTableSink {
    /** Accepts upserts, so that Flink need not retract a row before it updates it. */
    @Override
    public ChangelogMode getChangelogMode(ChangelogMode requested) {
      ChangelogMode.Builder accepted = ChangelogMode.newBuilder();
      requested.getContainedKinds().stream()
          .filter(kind -> kind != RowKind.UPDATE_BEFORE)
          .forEach(accepted::addContainedKind);
      return accepted.build();
    }

    @Override
    public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
      return SinkV2Provider.of(sink);
    }

    @Override
    public DynamicTableSink copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return "count";
    }
  }
}

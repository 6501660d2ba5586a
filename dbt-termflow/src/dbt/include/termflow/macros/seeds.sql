{# A seed is loaded in one transaction, and only if it has changed, because that can replace the views on it. #}

{% materialization seed, adapter='termflow' %}
  {% do termflow_run_hooks(pre_hooks) %}
  {% set rows = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=rows) %}
  {% set columns = [] %}
  {% for name in rows.column_names %}
    {% set type = config.get('column_types', {}).get(name, adapter.convert_type(rows, loop.index0)) %}
    {% do columns.append(adapter.quote_seed_column(name, config.get('quote_columns')) ~ ' ' ~ type) %}
  {% endfor %}
  {% do columns.append('primary key (' ~ termflow_join_columns(config.get('primary_key')) ~ ')') if config.get('primary_key') %}
  {% set creation = 'create table ' ~ this ~ ' (' ~ columns | join(', ') ~ ')' %}
  {% set column_digest = 'md5:' ~ local_md5(creation) ~ ' ' %}
  {% set digest = column_digest ~ adapter.compute_row_digest(rows) %}
  {% set stored_digest = termflow_find_digest('seed') or '' %}
  {% set existing = load_cached_relation(this) %}

  {% if existing is none %}
    {% set preparation = creation %}
  {% elif not existing.is_table %}
    {% do termflow_refuse_model('a view has this name') %}
  {% elif not stored_digest %}
    {% do termflow_refuse_model('a table that is no seed has this name. Drop it yourself if its rows are not needed') %}
  {% elif stored_digest.startswith(column_digest) %}
    {% set preparation = 'truncate ' ~ this if stored_digest != digest or should_full_refresh() else '' %}
  {% elif should_full_refresh() %}
    {% set preparation = get_drop_sql(existing) ~ '; ' ~ creation %}
  {% else %}
    {% do termflow_refuse_model('the table has other columns or types. Set column_types to keep the types, '
        ~ 'or run with --full-refresh to drop it') %}
  {% endif %}

  {% if preparation %}
    {# After a failure between the load and its digest, the next run must load again. #}
    {% do termflow_store_digest('seed', column_digest) if existing is none or stored_digest.startswith(column_digest) %}
    {% do adapter.load_rows(this, preparation, rows) %}
    {% do termflow_store_digest('seed', digest) %}
    {% do adapter.execute('flush') %}
  {% endif %}
  {% call noop_statement('main', 'COPY ' ~ rows.rows | length if preparation else 'KEEP') %}{{ preparation }}{% endcall %}
  {{ return(termflow_finish_relation('table')) }}
{% endmaterialization %}

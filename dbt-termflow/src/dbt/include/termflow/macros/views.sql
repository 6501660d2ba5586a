{# Materialized and plain views. The server keeps a view whose query is unchanged. #}

{% materialization materialized_view, adapter='termflow' %}
  {{ return(termflow_deploy_materialized_view(sql)) }}
{% endmaterialization %}

{# A table would be outdated at once. #}
{% materialization table, adapter='termflow' %}
  {{ return(termflow_deploy_materialized_view(sql)) }}
{% endmaterialization %}

{% macro termflow_deploy_materialized_view(query) %}
  {% do termflow_run_hooks(pre_hooks) %}
  {% do get_assert_columns_equivalent(query) if config.get('contract').enforced %}
  {% set options = [] %}
  {% for name, value in config.get('options', {}).items() %}
    {% do options.append(adapter.quote(name) ~ ' = ' ~ adapter.quote_literal(value)) %}
  {% endfor %}
  {% do options.append('rebuild = true') if should_full_refresh() %}
  {% set definition %}
    {{ termflow_drop_other_type('materialized_view') }}
    create or replace materialized view {{ this }} {% if options %}with ({{ options | join(', ') }}){% endif %} as
    {{ query }}
  {% endset %}
  {% do adapter.execute(definition) if load_cached_relation(this) is none else adapter.replace_view(definition) %}
  {% call noop_statement('main', 'CREATE MATERIALIZED VIEW') %}{{ definition }}{% endcall %}
  {% do termflow_update_indexes() %}
  {{ return(termflow_finish_relation('materialized_view')) }}
{% endmacro %}

{# The indexes of a model have the prefix dbt_, and a digest of their definition. Others are left alone. #}
{% macro termflow_update_indexes() %}
  {% set query %}
    select indexname from pg_indexes
    where {{ termflow_match_relation(this, 'schemaname', 'tablename') }} and indexname ~ '^dbt_[0-9a-f]{32}$'
  {% endset %}
  {% set unused_names = run_query(query).columns[0].values() | list %}
  {% for index in config.get('indexes', []) %}
    {% set definition = this ~ ' (' ~ termflow_join_columns(index.columns) ~ ')' %}
    {% set name = 'dbt_' ~ local_md5(definition) %}
    {% if name in unused_names %}
      {% do unused_names.remove(name) %}
    {% else %}
      {% do adapter.execute('create index ' ~ name ~ ' on ' ~ definition) %}
    {% endif %}
  {% endfor %}
  {% for name in unused_names %}
    {% do adapter.execute('drop index ' ~ adapter.quote(this.schema) ~ '.' ~ name) %}
  {% endfor %}
{% endmacro %}

{% materialization view, adapter='termflow' %}
  {% do termflow_run_hooks(pre_hooks) %}
  {% do get_assert_columns_equivalent(sql) if config.get('contract').enforced %}
  {% set definition = 'create or replace view ' ~ this ~ ' as\n' ~ sql %}
  {% set replacement = termflow_drop_other_type('view') ~ definition %}
  {% if adapter.try_replace_view(replacement) %}
    {% call noop_statement('main', 'CREATE VIEW') %}{{ replacement }}{% endcall %}
  {% else %}
    {% call statement('main') %}drop view {{ this }}; {{ definition }}{% endcall %}
  {% endif %}
  {{ return(termflow_finish_relation('view')) }}
{% endmaterialization %}

{% materialization incremental, adapter='termflow' %}
  {% do termflow_refuse_model('use materialized_view in place of incremental; it is maintained incrementally') %}
{% endmaterialization %}

{% materialization snapshot, adapter='termflow' %}
  {% do termflow_refuse_model('snapshots are not supported; use a sink to keep the changes of a view') %}
{% endmaterialization %}

{# Sources, their tables and sinks. A model's text is the part of its CREATE statement after the name. #}

{# Sources and sinks have no schema, so their names start with the target's. #}
{% macro termflow_get_connector_name(relation) -%}
  {{ adapter.quote(relation.schema ~ '_' ~ relation.identifier) }}
{%- endmacro %}

{% macro termflow_has_connector(kind) %}
  {% set query %}
    select 1 from termflow.{{ kind }}s
    where {{ kind }}_name = {{ adapter.quote_literal(this.schema ~ '_' ~ this.identifier) }}
  {% endset %}
  {{ return(run_query(query).rows | length > 0) }}
{% endmacro %}

{# Only a sink is ever created again. Dropping a table or source would delete rows that cannot be computed. #}
{% macro termflow_deploy_definition(kind, name, exists, definition) %}
  {% do termflow_run_hooks(pre_hooks) %}
  {% set digest = 'md5:' ~ local_md5(definition | trim) %}
  {% set is_changed = termflow_find_digest(kind) != digest %}
  {% if exists and is_changed and not should_full_refresh() %}
    {% do termflow_refuse_model('the ' ~ kind ~ ' exists with another definition. ' ~ (
        'Run with --full-refresh to create it again, which sends a new snapshot' if kind == 'sink' else
        'Apply the change with ALTER or DROP, and then run with --full-refresh to accept it')) %}
  {% elif not exists or (is_changed and kind == 'sink') %}
    {% call statement('main') %}
      {% if exists %}drop sink {{ name }};{% endif %}
      create {{ kind }} {{ name }} {{ definition }}
    {% endcall %}
  {% else %}
    {% call noop_statement('main', 'KEEP') %}{{ definition }}{% endcall %}
  {% endif %}
  {% do termflow_store_digest(kind, digest) if is_changed %}
{% endmacro %}

{% materialization source_table, adapter='termflow' %}
  {% set existing = load_cached_relation(this) %}
  {% do termflow_refuse_model('a view has this name') if existing is not none and not existing.is_table %}
  {% do termflow_deploy_definition('table', this, existing is not none, sql) %}
  {{ return(termflow_finish_relation('table')) }}
{% endmaterialization %}

{% materialization source, adapter='termflow' %}
  {{ return(termflow_deploy_connector('source', sql)) }}
{% endmaterialization %}

{% materialization sink, adapter='termflow' %}
  {{ return(termflow_deploy_connector('sink', sql)) }}
{% endmaterialization %}

{% macro termflow_deploy_connector(kind, definition) %}
  {% do termflow_deploy_definition(kind, termflow_get_connector_name(this), termflow_has_connector(kind), definition) %}
  {% do termflow_run_hooks(post_hooks) %}
  {{ return({'relations': []}) }}
{% endmacro %}

{# What all materializations share. #}

{# No model has a transaction, so the hooks inside and outside of one are alike. #}
{% macro termflow_run_hooks(hooks) %}
  {% for hook in hooks %}
    {% set statement = render(hook.sql) | trim %}
    {% do adapter.execute(statement) if statement %}
  {% endfor %}
{% endmacro %}

{% macro termflow_finish_relation(relation_type) %}
  {% set relation = this.incorporate(type=relation_type) %}
  {% do apply_grants(relation, config.get('grants'), should_revoke=true) %}
  {% do persist_docs(relation, model) %}
  {% do termflow_run_hooks(post_hooks) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{% macro termflow_join_columns(columns) %}
  {{ return(columns if columns is string else columns | join(', ')) }}
{% endmacro %}

{% macro termflow_refuse_model(reason) %}
  {% do exceptions.raise_compiler_error(this ~ ': ' ~ reason) %}
{% endmacro %}

{# Returns the statement that drops the model's view of the other type, or ''. #}
{% macro termflow_drop_other_type(relation_type) %}
  {% set existing = load_cached_relation(this) %}
  {% if existing is none or existing.type == relation_type %}
    {{ return('') }}
  {% elif existing.is_table %}
    {% do termflow_refuse_model('a table has this name. Drop it yourself if its rows are not needed') %}
  {% endif %}
  {{ return(get_drop_sql(existing) ~ ';') }}
{% endmacro %}

{# The catalog does not keep the text of a table, source or sink, so a table in the schema has a digest of each. #}
{% macro termflow_get_digest_table() -%}
  {{ adapter.quote(this.schema) }}.dbt_digests
{%- endmacro %}

{% macro termflow_find_digest(kind) %}
  {% do adapter.execute('create table if not exists ' ~ termflow_get_digest_table()
      ~ ' (kind text, name text, digest text not null, primary key (kind, name))') %}
  {% set query %}
    select digest from {{ termflow_get_digest_table() }}
    where kind = '{{ kind }}' and name = {{ adapter.quote_literal(this.identifier) }}
  {% endset %}
  {% set rows = run_query(query).rows %}
  {{ return(rows[0][0] if rows else none) }}
{% endmacro %}

{% macro termflow_store_digest(kind, digest) %}
  {% set statement %}
    insert into {{ termflow_get_digest_table() }}
    values ('{{ kind }}', {{ adapter.quote_literal(this.identifier) }}, '{{ digest }}')
    on conflict (kind, name) do update set digest = excluded.digest
  {% endset %}
  {% do adapter.execute(statement) %}
{% endmacro %}

{# Lists schemas, relations and columns, and changes their grants and comments. #}

{% macro termflow__list_schemas(database) %}
  {{ return(run_query('select nspname from pg_namespace')) }}
{% endmacro %}

{% macro termflow__check_schema_exists(information_schema, schema) %}
  {{ return(run_query('select count(*) from pg_namespace where nspname = ' ~ adapter.quote_literal(schema))) }}
{% endmacro %}

{% macro termflow__list_relations_without_caching(schema_relation) %}
  {% set query %}
    select current_database(), relation_name, schema_name, replace(kind, ' ', '_') from termflow.relations
    where schema_name = {{ adapter.quote_literal(schema_relation.schema) }}
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro termflow_match_relation(relation, schema_column, name_column) -%}
  {{ schema_column }} = {{ adapter.quote_literal(relation.schema) }}
  and {{ name_column }} = {{ adapter.quote_literal(relation.identifier) }}
{%- endmacro %}

{% macro termflow__get_columns_in_relation(relation) %}
  {% set query %}
    select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
    from information_schema.columns where {{ termflow_match_relation(relation, 'table_schema', 'table_name') }}
    order by ordinal_position
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(query))) }}
{% endmacro %}

{% macro termflow__get_catalog(information_schema, schemas) %}
  {% set query %}
    select current_database() as table_database, r.schema_name as table_schema, r.relation_name as table_name,
      upper(r.kind) as table_type, obj_description(r.oid, 'pg_class') as table_comment,
      pg_get_userbyid(k.relowner) as table_owner, c.column_name, c.ordinal_position as column_index,
      c.data_type as column_type, col_description(r.oid, c.ordinal_position) as column_comment
    from termflow.relations r join pg_class k on k.oid = r.oid join termflow.columns c on c.relation_oid = r.oid
    where r.schema_name in ({% for schema in schemas %}{{ adapter.quote_literal(schema) }}, {% endfor %} null)
    order by r.oid, c.ordinal_position
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro termflow__get_show_grant_sql(relation) %}
  select grantee, privilege_type from information_schema.role_table_grants
  where {{ termflow_match_relation(relation, 'table_schema', 'table_name') }} and grantee <> grantor
{% endmacro %}

{% macro termflow__alter_relation_comment(relation, comment) %}
  comment on {{ relation.type | replace('_', ' ') }} {{ relation }} is {{ adapter.quote_literal(comment) }}
{% endmacro %}

{% macro termflow__alter_column_comment(relation, columns) %}
  {% for column in adapter.get_columns_in_relation(relation) if column.name in columns %}
    comment on column {{ relation }}.{{ adapter.quote(column.name) }}
    is {{ adapter.quote_literal(columns[column.name].description) }};
  {% endfor %}
{% endmacro %}

{# dbt's default cascades, which would delete the state of other views. #}
{% macro termflow__get_drop_sql(relation) -%}
  drop {{ relation.type | replace('_', ' ') }} if exists {{ relation }}
{%- endmacro %}

{% macro termflow__get_create_table_as_sql(temporary, relation, sql) -%}
  create {{ 'temporary' if temporary }} table {{ relation }} as {{ sql }}
{%- endmacro %}

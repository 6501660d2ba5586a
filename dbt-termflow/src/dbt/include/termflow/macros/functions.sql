{# dbt's cross-database macros whose defaults are not PostgreSQL's dialect. #}

{% macro termflow__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro termflow__dateadd(datepart, interval, from_date_or_timestamp) -%}
  ({{ from_date_or_timestamp }} + ({{ interval }}) * interval '{{ '3 months' if datepart == 'quarter' else '1 ' ~ datepart }}')
{%- endmacro %}

{% macro termflow__any_value(expression) -%}
  min({{ expression }})
{%- endmacro %}

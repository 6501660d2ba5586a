-- The freight shapes in Flink SQL. The format is described in QueryTemplates.

-- query: vehicle_position
-- rows_per_task: 250000
SELECT vehicle_id, latitude, longitude, speed_kph, event_time
FROM (SELECT vehicle_id, latitude, longitude, speed_kph, event_time,
        ROW_NUMBER() OVER (PARTITION BY vehicle_id ORDER BY event_time DESC) AS row_index
      FROM gps_events)
WHERE row_index = 1

-- query: carrier_speed
-- parameters: INTERVAL '(\d+) seconds'
SELECT /*+ STATE_TTL('g' = '60s') */ get_window_index(event_time, $1), carrier_id, COUNT(*),
  ROUND(CAST(SUM(CAST(speed_kph AS BIGINT)) AS DOUBLE) / COUNT(*), 2), MAX(speed_kph)
FROM gps_events g GROUP BY get_window_index(event_time, $1), carrier_id

-- query: speeding
-- parameters: speed_kph > (\d+)
SELECT window_start, vehicle_id, COUNT(*), MAX(speed_kph)
FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '30' SECOND)
WHERE speed_kph > $1 GROUP BY window_start, window_end, vehicle_id HAVING COUNT(*) >= 2

-- query: cold_chain
-- parameters: cargo_temp_c > (\d+)
SELECT window_start, vehicle_id, peak_temp_c, get_max_temp(vehicle_id)
FROM (SELECT window_start, vehicle_id, MAX(cargo_temp_c) AS peak_temp_c
      FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE)
      WHERE cargo_temp_c > $1 GROUP BY window_start, window_end, vehicle_id)
WHERE peak_temp_c > get_max_temp(vehicle_id)

-- query: traffic_grid
-- parameters: latitude \* (\d+)
SELECT /*+ STATE_TTL('g' = '60s') */ get_window_index(event_time, 60),
  CAST(FLOOR(latitude * $1) AS INT), CAST(FLOOR(longitude * $1) AS INT),
  COUNT(*), SUM(CAST(speed_kph AS BIGINT))
FROM gps_events g
GROUP BY get_window_index(event_time, 60),
  CAST(FLOOR(latitude * $1) AS INT), CAST(FLOOR(longitude * $1) AS INT)

-- query: active_vehicles
-- parameters: speed_kph > (\d+)
-- rows_per_task: 300000
SELECT window_start, carrier_id, COUNT(DISTINCT vehicle_id)
FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE)
WHERE speed_kph > $1 GROUP BY window_start, window_end, carrier_id

-- query: fastest_vehicles
-- parameters: position <= (\d+)
-- rows_per_task: 250000
SELECT window_start, vehicle_id, max_speed, row_index
FROM (SELECT *, ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end ORDER BY max_speed DESC, vehicle_id) AS row_index
      FROM (SELECT window_start, window_end, vehicle_id, MAX(speed_kph) AS max_speed
            FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE)
            GROUP BY window_start, window_end, vehicle_id))
WHERE row_index <= $1

-- query: fuel_by_type
SELECT /*+ STATE_TTL('g' = '60s') */ get_window_index(event_time, 60), get_vehicle_type(vehicle_id),
  COUNT(*), ROUND(CAST(SUM(CAST(fuel_pct AS BIGINT)) AS DOUBLE) / COUNT(*), 2)
FROM gps_events g GROUP BY get_window_index(event_time, 60), get_vehicle_type(vehicle_id)

-- query: speed_histogram
-- parameters: speed_kph / (\d+)
SELECT region_id, speed_kph / $1 * $1, COUNT(*), COUNT(cargo_temp_c)
FROM gps_events GROUP BY region_id, speed_kph / $1 * $1

-- query: depot_status
-- parameters: weight_kg >= (\d+)
SELECT depot_id, status, COUNT(*), SUM(weight_kg)
FROM shipment_events WHERE weight_kg >= $1 GROUP BY depot_id, status

-- query: current_status
-- rows_per_task: 100000
SELECT window_start, status, COUNT(*), SUM(weight_kg)
FROM (SELECT window_start, window_end, status, weight_kg, ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end, shipment_id ORDER BY event_time DESC) AS row_index
      FROM TUMBLE(TABLE shipment_events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
WHERE row_index = 1 GROUP BY window_start, window_end, status

-- query: late_by_customer
-- parameters: tier = '(\w+)'
SELECT window_start, customer_id, get_customer_name(customer_id), COUNT(*),
  MAX(TIMESTAMPDIFF(SECOND, promised_time, CAST(event_time AS TIMESTAMP(3))))
FROM TUMBLE(TABLE shipment_events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE)
WHERE status = 'delivered' AND event_time > promised_time AND get_tier(customer_id) = '$1'
GROUP BY window_start, window_end, customer_id

-- The predicate on weight_kg proves that the sum only grows, which selects Flink's fast Top-N.
-- query: top_customers
-- parameters: status = '(\w+)'
SELECT customer_id, total_kg
FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY total_kg DESC, customer_id) AS row_index
      FROM (SELECT customer_id, SUM(weight_kg) AS total_kg FROM shipment_events
            WHERE status = '$1' AND weight_kg >= 0 GROUP BY customer_id))
WHERE row_index <= 20

-- query: depot_flow
-- parameters: INTERVAL '(\d+) seconds'
SELECT /*+ STATE_TTL('s' = '60s') */ get_window_index(event_time, $1), depot_id,
  COUNT(*) FILTER (WHERE status = 'at_depot'),
  COUNT(*) FILTER (WHERE status IN ('in_transit', 'out_for_delivery'))
FROM shipment_events s GROUP BY get_window_index(event_time, $1), depot_id

-- query: exceptions
-- parameters: weight_kg >= (\d+)
SELECT event_id, shipment_id, customer_id, depot_id, weight_kg, event_time
FROM shipment_events WHERE status = 'exception' AND weight_kg >= $1

-- query: transit_time
-- rows_per_task: 150000
SELECT d.depot_id, COUNT(*),
  MAX(TIMESTAMPDIFF(SECOND, CAST(u.event_time AS TIMESTAMP(3)), CAST(d.event_time AS TIMESTAMP(3))))
FROM shipment_events u JOIN shipment_events d ON d.shipment_id = u.shipment_id
  AND u.event_time BETWEEN d.event_time - INTERVAL '1' MINUTE AND d.event_time
WHERE u.status = 'picked_up' AND d.status = 'delivered' GROUP BY d.depot_id

-- query: port_wait
-- parameters: INTERVAL '(\d+) seconds'
SELECT /*+ STATE_TTL('c' = '60s') */ get_window_index(event_time, $1), port_code, status, COUNT(*),
  ROUND(CAST(SUM(CAST(wait_seconds AS BIGINT)) AS DOUBLE) / COUNT(*), 1), MAX(wait_seconds)
FROM customs_events c GROUP BY get_window_index(event_time, $1), port_code, status

-- query: duty_by_chapter
-- parameters: status = '(\w+)'
SELECT port_code, hs_chapter, COUNT(*), COALESCE(SUM(duty_eur), 0)
FROM customs_events WHERE status = '$1' GROUP BY port_code, hs_chapter

-- query: held_shipments
-- parameters: weight_kg >= (\d+)
-- rows_per_task: 200000
SELECT held.shipment_id, held.port_code, held.customer_id, held.weight_kg
FROM (SELECT h.shipment_id, h.port_code, s.customer_id, s.weight_kg, h.event_time
      FROM customs_events h JOIN shipment_events s ON s.shipment_id = h.shipment_id
        AND s.event_time BETWEEN h.event_time - INTERVAL '30' SECOND AND h.event_time
      WHERE h.status = 'held' AND s.status = 'at_border' AND s.weight_kg >= $1) held
LEFT JOIN (SELECT shipment_id, event_time FROM customs_events WHERE status = 'cleared') cleared
  ON cleared.shipment_id = held.shipment_id
  AND cleared.event_time BETWEEN held.event_time AND held.event_time + INTERVAL '10' SECOND
WHERE cleared.shipment_id IS NULL

-- query: delivery_at_risk
-- parameters: fuel_pct < (\d+)
SELECT d.vehicle_id, d.shipment_count, g.min_fuel
FROM (SELECT window_start, window_end, vehicle_id, COUNT(*) AS shipment_count
      FROM TUMBLE(TABLE shipment_events, DESCRIPTOR(event_time), INTERVAL '30' SECOND)
      WHERE status = 'out_for_delivery' GROUP BY window_start, window_end, vehicle_id) d
JOIN (SELECT window_start, window_end, vehicle_id, MIN(fuel_pct) AS min_fuel
      FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '30' SECOND)
      WHERE fuel_pct < $1 GROUP BY window_start, window_end, vehicle_id) g
  ON g.vehicle_id = d.vehicle_id AND g.window_start = d.window_start AND g.window_end = d.window_end

-- query: geofence
-- parameters: latitude - (\d+).*?longitude - (\d+)
SELECT window_start, COUNT(*), COUNT(DISTINCT vehicle_id)
FROM TUMBLE(TABLE gps_events, DESCRIPTOR(event_time), INTERVAL '10' SECOND)
WHERE (latitude - $1) * (latitude - $1) + (longitude - $2) * (longitude - $2) < 0.25E0
GROUP BY window_start, window_end

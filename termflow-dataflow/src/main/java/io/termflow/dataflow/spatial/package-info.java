/**
 * The values of the types geometry and geography, with PostGIS's results. A {@link Shape} is stored
 * as {@link Wkb}. {@link Planar} computes on the plane with JTS, and {@link Ellipsoid} on the
 * ellipsoid with GeographicLib.
 */
package io.termflow.dataflow.spatial;

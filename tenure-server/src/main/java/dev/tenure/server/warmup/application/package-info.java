/**
 * The application of the warm-up, a wholesale business. It uses each kind of field, collection,
 * argument, result and ownership that is common in applications, so that the runtime's type and
 * branch profiles fit any of them.
 *
 * <pre>
 * Company ── Warehouse ─┬─ Budget
 *                       ├─ Product ── Lot
 *                       └─ Customer      (shared by several warehouses)
 * </pre>
 */
package dev.tenure.server.warmup.application;

/** The administrator's tools for an application's data: exports and migrations. */
package dev.tenure.server.data;

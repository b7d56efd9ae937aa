/** Draws benchmark results as SVG charts. */
package dev.tenure.benchmarks.plot;

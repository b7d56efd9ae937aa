/** The {@code tenure} command line, with one class for each subcommand. */
package dev.tenure.server.cli;

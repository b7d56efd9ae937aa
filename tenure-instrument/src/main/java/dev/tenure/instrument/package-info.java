/**
 * Loads an application: checks its classes against the class rules, and rewrites their bytecode to
 * call the runtime's hooks. Start from {@link ApplicationLoader}.
 */
package dev.tenure.instrument;

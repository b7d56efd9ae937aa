/** The contexts that the check of the promises deploys. Start from {@link Table}. */
package dev.tenure.check.application;

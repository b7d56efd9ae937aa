/** An example application: a university's course registration. Start from {@link University}. */
package dev.tenure.examples.registration;

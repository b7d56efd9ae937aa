/** A site on which students search courses, enroll and wait for seats. */
package dev.tenure.examples.registration.site;

/** Configures a Tenure client in a Spring Boot 3.5 or 4 application. */
package dev.tenure.spring;

/** The primitives of every binary format: {@link ByteWriter} and {@link ByteReader}. */
package dev.tenure.core.codec;

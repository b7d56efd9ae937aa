package dev.tenure.system;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** A context whose events take long. */
@Context
public class Forest {
  @Id private final String id;
  private final List<Vertex> vertices = new ArrayList<>();

  public Forest(String id) {
    this.id = id;
  }

  public void addVertices(int count) {
    for (int index = 0; index < count; index++) {
      vertices.add(new Vertex(id + vertices.size()));
    }
  }

  /** Reads a field of every vertex. */
  public int countZeroValues() {
    int count = 0;
    for (Vertex vertex : vertices) {
      count += vertex.getValue() == 0 ? 1 : 0;
    }
    return count;
  }

  public void sendSlowLoop() {
    Tenure.sendEvent(Tenure.getRef(this), Forest::loopSlowly);
  }

  /** Takes few steps a second, so its deadline ends it before its step budget does. */
  public void loopSlowly() {
    BigInteger modulus = BigInteger.TWO.pow(521).subtract(BigInteger.ONE);
    BigInteger value = BigInteger.TEN;
    while (value.signum() != 0) {
      value = value.modPow(value, modulus);
    }
  }
}

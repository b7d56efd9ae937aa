package dev.tenure.testkit;

import dev.tenure.core.map.PlacementPolicy;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives each test of a JUnit class a new {@link SimulatedCluster} that runs the named contexts.
 *
 * <p>Test, {@code @BeforeEach} and {@code @AfterEach} methods and the constructor may take a {@code
 * TenureClient}, a {@link SimulatedCluster}, a {@link FaultInjector} and a seeded {@link
 * java.util.Random} as parameters.
 *
 * <pre>{@code
 * @TenureTest(Account.class)
 * class AccountTest {
 *   @Test
 *   void depositSurvivesACrash(TenureClient client, SimulatedCluster cluster) {
 *     Ref<Account> account = client.create(Account::new, "a1");
 *     client.call(account, Account::deposit, 5);
 *     cluster.awaitLeader(account).crash();
 *     assertEquals(5, client.call(account, Account::getBalance));
 *   }
 * }
 * }</pre>
 *
 * <p>The seed derives from the test's unique id, so a test behaves the same in every run, and each
 * repetition of a {@code @RepeatedTest} has its own seed. The system property {@code tenure.seed}
 * is added to it, to explore other schedules.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@ExtendWith(TenureExtension.class)
public @interface TenureTest {
  /** The context classes. The classes that they reference are loaded with them. */
  Class<?>[] value();

  int nodeCount() default 3;

  PlacementPolicy placement() default PlacementPolicy.OWNERSHIP;

  /** Whether leaders, replicas and data are evened out. */
  boolean isBalancerEnabled() default true;

  /** The protocol features to switch off, as for {@code tenure node --disable}. */
  String[] disabledFeatures() default {};
}

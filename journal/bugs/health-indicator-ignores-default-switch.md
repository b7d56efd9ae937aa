# The health indicator ignored Spring Boot's default switch

**Found by** a review against Boot's source: `management.health.defaults.enabled=false` left it on.

**Cause.** The starter tested only its own property. **Fix.** It uses Boot's `@ConditionalOnEnabledHealthIndicator`.

**Test.** `StarterIT.healthIndicatorFollowsTheDefaultAndItsOwnProperty`, on Boot 3.5 and 4.

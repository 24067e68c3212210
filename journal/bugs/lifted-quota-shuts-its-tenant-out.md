# Lifting a tenant's last setting had all its jobs refused

**How it showed.** The answer was that it "may hold any number", and then there was "no tenant". Two independent tests found it.

**The cause.** A tenant was known only by its settings.

**The fix.** The last 1,000 tenants that have lost a setting stay known. `hocket members TENANT nobody` closes one.

**The test.** `test_a_tenant_outlasts_its_quota` in `tests/scheduler/core/test_tenants_outages_and_restores.py`.

"""Many tenants on one cluster, alone and beside a night of long tasks."""

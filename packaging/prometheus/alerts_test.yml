# For `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a healthy fleet, and a repair that ends in time, are quiet
    interval: 1m
    input_series:
      - {series: 'farfence_health{verdict="ok"}', values: 1+0x10}
      - {series: 'farfence_host_up{host="h"}', values: 1+0x10}
      - {series: 'farfence_host_blocked{host="h"}', values: 0+0x10}
      - {series: 'farfence_donor_up{donor="d"}', values: 1 0 1+0x8}
      - {series: 'farfence_host_single_copy_bytes{host="h"}', values: 0 9 5 0+0x7}
      - {series: 'farfence_host_missing_third_bytes{host="h"}', values: 0 9 9 5 0+0x6}
      - {series: 'farfence_host_unchecked_bytes{host="h"}', values: 9+0x10}
      - {series: 'farfence_host_refusals_total{host="h",cause="limit"}', values: 0+1x10}
      - {series: 'farfence_partition_quota_bytes{host="h",partition="p"}', values: 8+0x10}
      - {series: 'farfence_partition_reserved_bytes{host="h",partition="p"}', values: 8+0x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: checks that take longer than a full donor's are reported
    interval: 1m
    input_series:
      - {series: 'farfence_host_unchecked_bytes{host="h"}', values: 9+0x31}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing",alertname="FarfenceChecksSlow"})', eval_time: 31m, exp_samples: [{labels: '{}', value: 1}]}

  - name: only a service's slow misses are reported
    interval: 1m
    input_series:
      - {series: 'farfence_partition_miss_seconds_bucket{partition="slow",le="0.001"}', values: 0+5000x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="slow",le="0.1"}', values: 0+6000x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="slow",le="+Inf"}', values: 0+6000x10}
      - {series: 'farfence_partition_misses_total{partition="slow"}', values: 0+6000x10}
      - {series: 'farfence_partition_service_processes{partition="slow"}', values: 1+0x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="quick",le="0.001"}', values: 0+5990x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="quick",le="0.1"}', values: 0+6000x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="quick",le="+Inf"}', values: 0+6000x10}
      - {series: 'farfence_partition_misses_total{partition="quick"}', values: 0+6000x10}
      - {series: 'farfence_partition_service_processes{partition="quick"}', values: 1+0x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="scan",le="0.001"}', values: 0+5000x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="scan",le="0.1"}', values: 0+6000x10}
      - {series: 'farfence_partition_miss_seconds_bucket{partition="scan",le="+Inf"}', values: 0+6000x10}
      - {series: 'farfence_partition_misses_total{partition="scan"}', values: 0+6000x10}
    promql_expr_test:
      - {expr: 'count by (partition) (ALERTS{alertstate="firing",alertname="FarfenceServiceStalls"})', eval_time: 10m, exp_samples: [{labels: '{partition="slow"}', value: 1}]}

  - name: every other rule fires
    interval: 1m
    input_series:
      - {series: 'farfence_problem{code="PAGES_LOST"}', values: 1+0x10}
      - {series: 'farfence_problem{code="PATH_DOWN"}', values: 1+0x10}
      - {series: 'farfence_problem{code="HOST_REFUSED"}', values: 1+0x10}
      - {series: 'farfence_problem{code="ENDED_BOOTS"}', values: 1+0x10}
      - {series: 'farfence_problem{code="LONG_WAIT"}', values: 1+0x10}
      - {series: 'farfence_problem{code="DONOR_AILING"}', values: 1+0x10}
      - {series: 'farfence_problem{code="RESERVATION_SHORT"}', values: 1+0x10}
      - {series: 'farfence_problem{code="NO_SUCCESSOR"}', values: 1+0x10}
      - {series: 'farfence_problem{code="ROOM_LOW"}', values: 1+0x10}
      - {series: 'farfence_problem{code="ROOM_UNRESERVED"}', values: 1+0x10}
      - {series: 'farfence_problem{code="TOO_FEW_DONORS"}', values: 1+0x10}
      - {series: 'farfence_host_blocked{host="h"}', values: 1+0x10}
      - {series: 'farfence_donor_up{donor="d"}', values: 0+0x10}
      - {series: 'farfence_host_single_copy_bytes{host="h"}', values: 9+0x10}
      - {series: 'farfence_host_missing_third_bytes{host="h"}', values: 9+0x10}
      - {series: 'farfence_host_refusals_total{host="h",cause="capacity"}', values: 0+1x10}
      - {series: 'farfence_partition_quota_bytes{host="h",partition="p"}', values: 7+0x10}
      - {series: 'farfence_partition_reserved_bytes{host="h",partition="p"}', values: 8+0x10}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 10m, exp_samples: [{labels: '{}', value: 17}]}
      - {expr: 'count(ALERTS{alertstate="firing",alertname="FarfenceHostCutOff"})', eval_time: 10m, exp_samples: [{labels: '{}', value: 2}]}

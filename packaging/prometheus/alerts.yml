# One or two rules for each of farfence's promises. docs/monitoring.md says what to do about them.
groups:
  - name: farfence
    rules:
      # Losing any single donor loses no data.
      - alert: FarfencePagesLost
        expr: farfence_problem{code="PAGES_LOST"}
        labels: {severity: critical}
        annotations: {summary: "Far memory has been lost"}

      # A process reads its latest write. Where it cannot, it waits, and never sees a stale page.
      - alert: FarfenceProgramsWaiting
        expr: farfence_host_blocked == 1 or farfence_host_up == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Programs on {{ $labels.host }} are waiting for their pages"}
      - alert: FarfenceLongWait
        expr: farfence_problem{code="LONG_WAIT"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Programs wait for seconds at a time"}
      - alert: FarfenceDonorAiling
        expr: farfence_problem{code="DONOR_AILING"}
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A donor is slow, lossy or firewalled"}

      # Services stay fast: over one miss in a hundred takes 3 ms.
      - alert: FarfenceServiceStalls
        expr: >
          histogram_quantile(0.99, rate(farfence_partition_miss_seconds_bucket[5m])) > 0.003
          and rate(farfence_partition_misses_total[5m]) > 10 and farfence_partition_service_processes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.partition }} on {{ $labels.host }} has slow misses; see `farfence explain`"}

      # A reservation is kept.
      - alert: FarfenceReservationUnmet
        expr: >
          farfence_partition_quota_bytes < farfence_partition_reserved_bytes
          or label_replace(farfence_host_unmet_reservation_bytes > 0, "partition", "(others)", "", "")
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.partition }} on {{ $labels.host }} has less cache than it reserved"}
      - alert: FarfenceReservationShort
        expr: farfence_problem{code="RESERVATION_SHORT"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A host has too little cache for all its reservations"}
      - alert: FarfenceNoSuccessor
        expr: farfence_problem{code="NO_SUCCESSOR"}
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A host has nothing to replace its daemon with"}
      - alert: FarfenceRoomUnreserved
        expr: farfence_problem{code="ROOM_UNRESERVED"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The donors lack room for a configured reservation"}

      # Without capacity or replicas, allocations are refused.
      - alert: FarfenceRoomLow
        expr: farfence_problem{code="ROOM_LOW"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Less than a tenth of the room for batch work is left"}
      - alert: FarfenceAllocationsRefused
        expr: increase(farfence_host_refusals_total{cause=~"capacity|replicas"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }} is refusing allocations for lack of {{ $labels.cause }}"}
      - alert: FarfenceEndedBoots
        expr: farfence_problem{code="ENDED_BOOTS"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Hosts that crashed still take up room; see `farfence free-ended-boots`"}
      - alert: FarfenceTooFewDonors
        expr: farfence_problem{code="TOO_FEW_DONORS"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Donors in two failure domains are needed"}

      # Two copies again within ten minutes. This fires halfway there.
      - alert: FarfenceRepairSlow
        expr: farfence_host_single_copy_bytes > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.host }} has had pages with one copy for five minutes"}
      - alert: FarfenceThirdCopyMissing
        expr: farfence_host_missing_third_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Runs on {{ $labels.host }} have had two of their three copies for five minutes"}
      - alert: FarfenceChecksSlow
        expr: farfence_host_unchecked_bytes > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }} has had copies that are unchecked for damage for half an hour"}
      - alert: FarfenceHostCutOff
        expr: farfence_problem{code=~"PATH_DOWN|HOST_REFUSED"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A host cannot use a running donor, or two donors cannot reach each other"}
      - alert: FarfenceDonorDown
        expr: farfence_donor_up == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.donor }} does not answer"}

      - alert: FarfenceUnwatched
        expr: absent(farfence_health) or farfence_problem{code="NO_ANSWER"}
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The farfence exporter is not being scraped, or reaches no seed"}

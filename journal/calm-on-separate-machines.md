# Calm on separate machines

## The question

Do 300 host daemons of 48 processes and 40 donors in ten racks stay calm through a common start, an overload, a rack's loss and a rolling upgrade from 0.6.1, with no wrong read? And where does the main job's time go now?

[The last run](where-the-time-goes.md) took overload for failure. The [windows](donor-windows.md) and the verdicts have been rebuilt since, and only [the model](false-alarms.md) has tried them at this size.
One machine cannot tell. Its 14,400 programs would have 32 cores, and hosts and donors that share cores stall together, so none sees another fall behind.

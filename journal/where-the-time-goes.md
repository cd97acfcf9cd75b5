# Where the main job's time goes

## The question

With 300 hosts of 48 processes on 40 donors, each a machine of its own, how far is each phase of the main job from what the links allow, and what do the last hosts wait for?
One machine cannot tell: its nodes share 32 cores, so every wait there is for a core.

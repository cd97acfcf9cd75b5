# Keeping a store's name

## The problem

Linux cannot link a file that has lost its last name, and frees it with its last descriptor. 0.6.0 moved a deleted store's pages to a new file, and [a kill meanwhile lost the rest](bugs/kill-during-a-write-back-loses-pages.md). The move also [gave room away](bugs/deleted-store-gives-its-room-away.md), and served what did not fit from the process's own memory while hosts counted on it.

## Options

| Option | Outcome |
|---|---|
| Only drain | Not enough. One cleaning job can hit every donor, and then there is nowhere to drain to |
| Make the file immutable | Not built. It needs a capability, and a killed donor would leave a file that `rm` refuses |
| Leave a descriptor with systemd | Added later. It helps only under the unit, but there against any kill |
| Leave one with a child process | Added later, and only while the store cannot be put back, or it would undo an `rm` that comes just after a kill. Whatever kills a container or a cgroup takes it too |
| Move the pages as soon as there is no room for a copy | Not built. Every donor that one cleaning job has hit would stop serving together, and could lose its room |
| Keep a second name | Chosen. One link puts the file back, at any size |
| Start from the second name if the first is missing | Rejected. Removing the store is how an operator empties a donor, also a crashed one |

## The choice

The second name covers the deletion or replacement of the store's path. If both names go, or the mount does, the donor copies the store where a whole second one fits, and lets go of the first only when the copy has the name. Otherwise it drains, so that status shows it, and hosts move their copies off.

Pages move destructively only as the process ends, when the file would be lost anyway. Nothing is served during or after that, so the code for overflow is gone.

## What is left

[The report](bugs/nameless-stores-die-with-their-donors.md) lists the kills that still empty a donor. Pages are lost only if that befalls both of their donors, which is two stores destroyed at once.

A killed donor's second name holds its memory until the next start.

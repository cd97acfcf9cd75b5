// The messages that hosts and donors exchange: a Header, fixed parts, then arrays. Little-endian.
#pragma once

#include "wire/copies.h"
#include "wire/header.h"
#include "wire/heartbeat.h"
#include "wire/pages.h"
#include "wire/rescue.h"
#include "wire/sync.h"

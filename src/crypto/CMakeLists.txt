find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
find_library(LZ4_LIBRARY lz4 REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)

add_library(farfence_crypto STATIC aes_gcm.cpp donor_key.cpp key_agreement.cpp key_file.cpp page_seal.cpp)
target_link_libraries(farfence_crypto PUBLIC farfence_wire
  PRIVATE OpenSSL::Crypto ${IPSEC_MB_LIBRARY} ${LZ4_LIBRARY} ${XXHASH_LIBRARY})

farfence_unit_test(crypto_test SOURCES crypto_test.cpp LIBRARIES farfence_crypto OpenSSL::Crypto)

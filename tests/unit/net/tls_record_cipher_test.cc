#include "net/tls_record_cipher.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(TlsRecordCipherTest, AStoredKeyScheduleChangesNoRecord) {
  constexpr uint16_t kAes128GcmSuite = 0x1301;
  const std::array<uint8_t, 32> secret{1, 2, 3};
  TlsWorkspace workspace;
  TlsRecordCipher reference(kAes128GcmSuite, secret, workspace);
  TlsRecordCipher writer(kAes128GcmSuite, secret, workspace);
  TlsRecordCipher reader(kAes128GcmSuite, secret, workspace);
  writer.store_key_schedule();
  reader.store_key_schedule();
  for (size_t size = 0; size < 1500; ++size) {
    if (size == 1400) {
      for (TlsRecordCipher* cipher : {&reference, &writer, &reader}) cipher->update_key();
    }
    const std::string content(size, 'x');
    std::string expected_record;
    std::string record;
    reference.seal_record({TlsContentType::kApplicationData, content}, expected_record);
    writer.seal_record({TlsContentType::kApplicationData, content}, record);
    ASSERT_EQ(record, expected_record) << size;
    std::string buffer(record.size(), '\0');
    ASSERT_EQ(reader.open_record(record, buffer.data()).value().bytes, content);
  }
}

}  // namespace
}  // namespace subspace

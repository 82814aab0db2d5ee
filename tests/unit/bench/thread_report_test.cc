#include "bench/thread_report.h"

#include <pthread.h>
#include <unistd.h>

#include <ctime>
#include <random>
#include <thread>

#include <gmock/gmock.h>

namespace subspace::bench {
namespace {

constexpr std::string_view kStatLine =
    "42 (a) b (c) D 1 42 42 0 -1 4194560 3613 68892 0 1 17 5 61 22 20 0 1 0 59863";

TEST(ThreadMonitorTest, ParsesANameWithSpacesAndParentheses) {
  const ThreadStat stat = parse_thread_stat(kStatLine).value_or(ThreadStat());
  EXPECT_EQ(stat.name, "a) b (c");
  EXPECT_EQ(stat.state, 'D');
  EXPECT_EQ(stat.user_ticks, 17);
  EXPECT_EQ(stat.kernel_ticks, 5);
}

TEST(ThreadMonitorTest, RejectsTruncatedLinesAndSurvivesCorruptOnes) {
  for (size_t size = 0; size <= kStatLine.find(" 5 61"); ++size)
    EXPECT_FALSE(parse_thread_stat(kStatLine.substr(0, size))) << size;
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    std::string line(kStatLine);
    for (int count = 0; count < 4; ++count) line[random() % line.size()] = "() 9x\0"[random() % 6];
    EXPECT_THAT(line, testing::HasSubstr(parse_thread_stat(line).value_or(ThreadStat()).name));
  }
}

TEST(ThreadMonitorTest, ChargesCpuTimeToTheThreadThatUsedIt) {
  ThreadMonitor monitor;
  ThreadUsage usage;
  std::jthread([&] {
    pthread_setname_np(pthread_self(), "spinner-1");
    monitor.sample_usage({{.pid = ::getpid(), .node = 7}});
    for (timespec time{}; time.tv_nsec < 100'000'000;)
      ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    usage = monitor.sample_usage({{.pid = ::getpid(), .node = 7}});
  }).join();
  ASSERT_TRUE(usage.contains({7, false, "spinner-1"}));
  for (const auto& [key, times] : usage) {
    const double cpu_s = times[ThreadState::kUser] + times[ThreadState::kKernel];
    EXPECT_NEAR(cpu_s, key.name == "spinner-1" ? 0.1 : 0, 0.04) << key.name;
  }
}

TEST(ThreadReportTest, GroupsThreadsByKindAndRanksNodes) {
  ThreadUsage first{{{1, false, "commit"}, {5, 5, 0, 0, 0}},
                    {{1, false, "ended"}, {1, 0, 0, 0, 0}}};
  ThreadUsage last = first;
  last[{1, false, "commit"}] = {6, 7, 1, 2, 4};
  for (uint32_t node = 1; node <= 10; ++node) {
    last[{node, false, "gateway-0"}] = {1.0 * node, 0, 0, 0, 10.0 - node};
    last[{node, false, "gateway-11"}] = {0, 0, 0, 0, 10};
  }
  last[{11, true, "gateway-0"}] = {0, 1, 0, 0, 9};

  const Json threads = describe_threads(first, last, 10);
  ASSERT_EQ(threads.size(), 3);
  EXPECT_EQ(threads.begin().key(), "gateway");
  const Json& gateway = threads["gateway"];
  EXPECT_EQ(gateway["thread_count"], 20);
  EXPECT_EQ(gateway["cpu_cores"], 5.5);
  EXPECT_EQ(gateway["median_node"]["node"], 5);
  EXPECT_EQ(gateway["p90_node"]["node"], 9);
  EXPECT_EQ(gateway["worst_node"]["busy"], 0.5);
  EXPECT_EQ(gateway["worst_thread_busy"], 1);
  EXPECT_EQ(threads["commit"]["nodes"]["1"]["commit"], Json::parse(R"({"thread_count": 1,
      "cpu_cores": 0.3, "busy": 0.6, "user": 0.1, "kernel": 0.2, "disk": 0.1, "runnable": 0.2,
      "idle": 0.4})"));
  EXPECT_EQ(threads["gateway (gateway-only)"]["kernel"], 0.1);
}

}  // namespace
}  // namespace subspace::bench

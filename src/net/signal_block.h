#pragma once

#include <pthread.h>

#include <csignal>

namespace subspace {

// Threads that the caller starts during its lifetime receive no signals.
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    // A blocked fault signal would bypass crash handlers and sanitizers.
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&all_signals, fault);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask_);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;
  ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace subspace

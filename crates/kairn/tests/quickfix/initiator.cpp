// A QuickFIX initiator for the connector's tests. Usage: initiator SETTINGS_FILE PASSWORD
//
// Each line of standard input sends one TradeCaptureReport:
//   REPORT_ID MATCH_ID TRANS_TYPE TRADE_DATE ISIN CONTRA_BIC AMOUNT
// It prints each message that QuickFIX has accepted, and each Reject that it sends, with | for SOH.
// At the end of the input it logs out.

#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/ThreadedSocketInitiator.h>

#include <algorithm>
#include <iostream>
#include <mutex>

class Application : public FIX::NullApplication {
 public:
  explicit Application(std::string password) : password_(std::move(password)) {}

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    const std::string type = message.getHeader().getField(35);
    if (type == "A") message.setField(554, password_);
    if (type == "3") printMessage(message);
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    printMessage(message);
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    printMessage(message);
  }

 private:
  void printMessage(const FIX::Message& message) {
    std::string text = message.toString();
    std::replace(text.begin(), text.end(), '\x01', '|');
    const std::lock_guard<std::mutex> lock(output_mutex_);
    std::cout << text << std::endl;
  }

  const std::string password_;
  std::mutex output_mutex_;
};

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  std::cin.tie(nullptr);
  const FIX::SessionSettings settings(arguments[1]);
  Application application(arguments[2]);
  FIX::FileStoreFactory store_factory(settings);
  FIX::ThreadedSocketInitiator initiator(application, store_factory, settings);
  initiator.start();

  std::string report_id, match_id, trans_type, trade_date, isin, contra_bic, amount;
  while (std::cin >> report_id >> match_id >> trans_type >> trade_date >> isin >> contra_bic >>
         amount) {
    FIX::Group party(453, 448, FIX::message_order(448, 447, 452, 0));
    party.setField(448, contra_bic);
    party.setField(447, "B");
    party.setField(452, "17");
    FIX::Group side(552, 54, FIX::message_order(54, 37, 453, 15, 118, 0));
    side.setField(54, "1");
    side.setField(37, "NONE");
    side.addGroup(party);
    side.setField(15, "EUR");
    side.setField(118, amount);
    FIX::Message report;
    report.getHeader().setField(35, "AE");
    report.setField(571, report_id);
    report.setField(487, trans_type);
    report.setField(880, match_id);
    report.setField(570, "N");
    report.setField(48, isin);
    report.setField(22, "4");
    report.setField(32, "1");
    report.setField(31, amount);
    report.setField(75, trade_date);
    report.setField(60, trade_date + "-09:30:00.123456");
    report.addGroup(side);
    FIX::Session::sendToTarget(report, *settings.getSessions().begin());
  }
  initiator.stop();
}

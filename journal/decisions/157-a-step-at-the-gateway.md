# 157 A step at the gateway

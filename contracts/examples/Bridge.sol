// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.27;

import {Keelhaul} from "@keelhaul/contracts/Keelhaul.sol";

/// @notice Accepts each promised deposit once, before the deposit is included in a block. A deposit is a payment to the
/// vault on one chain.
/// @dev A receipt verifies for ever, also after its promise has broken, and this contract cannot see settlement. So
/// only the relayer, who deployed it, may present receipts. The relayer asks for each promise itself, with a leg of its
/// own first, so that it is the beneficiary, and checks that the promise has not broken. It also checks that the vault
/// can have no code, which could revert a deposit whose promise is kept.
contract Bridge {
    using Keelhaul for Keelhaul.Receipt;
    using Keelhaul for Keelhaul.Leg;

    uint256 private constant MIN_DEPOSIT = 1 wei;

    address private immutable relayer = msg.sender;
    bytes32 private immutable domain;
    uint64 private immutable depositChainId;
    address private immutable vault;
    mapping(address => bool) private signers; // Keelhaul.follow can keep this current when keys rotate.
    mapping(bytes32 txHash => uint256 amount) public deposits;

    error NotRelayer();
    error AlreadyAccepted();

    constructor(
        uint256 settlementChainId,
        bytes32 salt,
        address[] memory signers_,
        uint64 depositChainId_,
        address vault_
    ) {
        domain = Keelhaul.domainSeparator(settlementChainId, salt);
        depositChainId = depositChainId_;
        vault = vault_;
        for (uint256 i = 0; i < signers_.length; i++) {
            signers[signers_[i]] = true;
        }
    }

    function accept(Keelhaul.Receipt calldata receipt, uint256 legIndex, bytes calldata transaction) external {
        if (msg.sender != relayer) revert NotRelayer();
        receipt.verify(domain, signers);
        Keelhaul.Leg calldata leg = receipt.statement.legs[legIndex];
        // One transaction can have several promises, so the guard is its hash and not the promise's.
        if (deposits[leg.txHash] != 0) revert AlreadyAccepted();
        deposits[leg.txHash] = leg.verifyPayment(transaction, depositChainId, vault, MIN_DEPOSIT);
    }
}
